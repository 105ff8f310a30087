# A price with a diamond went by arrival

**Found by** a model tester of readings.

**How it showed.** (max + min) / 2 of 15 sources priced late readings by the waves, so a bill was 0 for 90.

**Cause.** The limit of 32 signals counted each once for every path to it.

**Fix.** Each is counted, worked out and passed on once.

**Cost.** None, but see [the upgrade](an-upgraded-bill-ignored-a-corrected-diamond.md).

**Tests.** `a_formula_counts_each_signal_once_and_passes_each_change_once`, and `tests/finds/readings/price_diamond_priced_by_arrival.py` at 0.3.0.
