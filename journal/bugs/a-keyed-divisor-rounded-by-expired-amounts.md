# A keyed divisor rounded wrongly before expired amounts

**Found by** a model tester.

**How it showed.** A day had 2 kWh for 1, after one of two dials had been silent for longer than `retain_days`.

**Cause.** The numerator of a time is the total less all later terms. Some of those had expired, and only their own times were doubted.

**Fix.** All times from the change up to the last lost term are in doubt.

**Cost.** Those periods are errors.

**Tests.** `a_quotient_is_not_rounded_by_a_guess_at_expired_amounts`.
