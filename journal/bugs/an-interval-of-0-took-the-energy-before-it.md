# An interval of 0 took the energy before it

**Found by** the simulator, in seed 310788218, on one node and without a fault.

**How it showed.** A `fresh_sum` of an `energy` differed from the oracle in its eighth digit. That looked like rounding, but was exactly 13 W for 2,366 ms.

**Cause.** A meter's newest update is what its last interval added. An interval of 0 makes no amount, and so passed for a sample without an end. It got what the sample before had held until then. The oracle was right.

**Fix.** From version 5 on, such an interval adds 0. No state has the wrong value, so the upgrade mends it.

**Cost.** None.

**Test.** `the_newest_energy_of_an_interval_is_its_own_even_if_that_is_0`, and `scenarios/regressions/interval-of-0-after-a-held-sample.toml`.
