# A sink with `only` stopped all writes

**Found by** a model tester.

**How it showed.** A named sink with `only=error` followed a signal that was never an error. The disks filled with history for it, though it had nothing to commit.

**Cause.** The hub counted a frame as news before the sieve emptied it. A sink that had once read too slowly also went on without its name, and was never quiet again.

**Fix.** The stream tells the hub what it has really given. Such a position holds only for the same `only`, and so is recorded only from cluster version 5 on.

**Cost.** A named sink with `only` asks the leader twice as it subscribes.

**Tests.** `waves_that_a_sieve_empties_are_quiet_for_that_sieve_alone` and `a_sink_that_has_lagged_can_still_be_quiet`.
