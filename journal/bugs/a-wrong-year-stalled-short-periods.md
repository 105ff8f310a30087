# One reading of the year 2000 stalled short periods

**Found by** a model tester.

**How it showed.** With periods of a quarter hour, outputs stopped for over 20 s.

**Cause.** Its rise opened 946,000 periods in one wave, and each later wave looked at all that were owed. A plain invoice also keeps each amount by quarter hour, whatever its periods.

**Fix.** A wave looks only for the first that is due, which left 3.9 s. A span of over five years is then booked 32 days at a time, every 200 ms, from its end. Periods that lack a part wait.

**Cost.** Those periods are up to a minute late. Keyed sources need none of this, since they refuse readings older than `retain_days`.

**Later.** A series worked out the statements of all periods, and then dropped those outside its times. It now looks only at its own.
A back-dated rewiring of a `close` took a long span out of it at once. From version 5 on that goes a month at a time too, as a weight upstream always did.

**Still open.** A back-dated change of the periods themselves, or of an invoice's lines, works through all periods in its wave. What is left of a span would have to keep its former calendar
across further edits, and an invoice its former pages. That was not built.

**Tests.** `a_rise_of_many_years_is_booked_over_many_waves` and the five after it in `work`, of which the last is expected to fail.
