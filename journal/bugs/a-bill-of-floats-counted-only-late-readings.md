# A bill of floats counted only late readings

**Found by** the simulator, in seed 1007. The oracle was then made to follow the engine.

**How it showed.** A tariff went from 30 to 30.5. Its bill showed 1,200 if a reading for the day before came after that edit, and 0 if it came before.

**Cause.** The bill of floats took over the dated wirings of the bill of ints, so that late readings would reach its readers, but not what it owed. Amounts that waited for a price, or that a bar held, were dropped too.

**Fix.** Version 5 migrates the state, as it would for a user's kind. A bill succeeds no other any more, so that code is gone, and such an edit may have a date. The oracle no longer subtracts what the former bill had come to.
Leaving the amounts before the edit out of the value was the other option. It would have needed a second sum in each account, and still have dropped the waiting amounts.

**Cost.** The leader converts all accounts while the waves are held. Before, each cell went through all kept readings. A debt beyond 2^53 is rounded once.

**Tests.** `keys::late::a_bill_that_has_come_to_floats_shows_the_same_whenever_a_reading_came` and `a_bill_keeps_what_it_owes_and_what_waits_when_it_comes_to_floats`.
