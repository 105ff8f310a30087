# A replay asked for a date

**Found by** a model tester, in 0.4.0.

**How it showed.** `replay --graph` refused a graph in which an invoice charged another total. It asked for a date, which the command does not take.

**Cause.** The other graph was always an edit without a date, and an invoice changes its inputs only between periods.

**Fix.** If that is refused, the replay tries the bounds of the invoices' open periods, or all times before the first wave, and prints the date that it took.

**Test.** `tests/finds/changes/replay_cannot_try_another_input_of_an_invoice.py`.
