# A doubted reading completed a month, or was billed at a removal

**Found by** a model tester.

**How it showed.** A new meter that went from 0 to 400 kWh got a complete month of 0. An error code of 99,999,999 just before a removal was billed in full.

**Cause.** The invoice saw only the dates of its meter's readings. A removal confirmed any doubted rise, since no later reading could.

**Fix.** A removal confirms nothing. The book asks the dial's track for the times in doubt, and a period that has some is not complete. [The design](../invoices-across-version-5.md) says why earlier removals keep their rule.

**Cost.** One more look-up in the track for each key and wave. A true last reading that is doubted now needs a second one.

**Tests.** `a_period_is_not_complete_while_a_reading_that_it_needs_is_in_doubt`, `a_removal_confirms_no_doubted_reading`.
