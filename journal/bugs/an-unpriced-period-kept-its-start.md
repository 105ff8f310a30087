# A period without a price kept its old start

**Found by** a model tester.

**How it showed.** After a keyed `close` went from days to months, the error was listed for 30 November alone.

**Cause.** Only periods that had amounts got the starts of the new calendar.

**Fix.** So do those that had only doubts.

**Cost.** None.

**Tests.** `a_period_without_a_price_takes_the_start_of_its_new_calendar`.
