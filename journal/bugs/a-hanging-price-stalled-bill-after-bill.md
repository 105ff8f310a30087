# A price that hung stalled its bills one after another

**Found by** a model tester of the fixes.

**How it showed.** A user's price hung, and each of its 200 bills had to work it out for that time. Writes got 503 for over 40 s.

**Cause.** [The verdict on such a price](a-hanging-price-took-its-bills.md) barred it for one reader, so each cost a time-out and a restart of its cell.

**Fix.** `Quarantine::struck` names all readers of that price. Those in the same cell give it up from the wave that hung, which that cell never released.
Those in other cells do so from the wave that logs the verdict. Runners, replays and withheld waves all go by that one function.

**Left.** Cells that come to the same hang before the first verdict each wait for their own time-out, side by side. The script's 200 bills in 6 cells
took 3.4 s to the first verdict and 4 s to the last, with all twelve runners on four cores.

**Ruled out.** To bar the kind when the price itself is quarantined would spare that wait. But it would make bills unknown for dated prices that the kind works out well.

**Tests.** `tests/finds/changes/hanging_price_stalls_bill_after_bill.py` counts the verdicts. Its first control dated the readings earlier and failed too:
the next update of the price's source is enough to make a bill look back. See also `the_fellows_of_a_reader_are_those_that_run_the_same_price`.
