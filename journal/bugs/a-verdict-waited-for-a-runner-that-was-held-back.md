# A verdict waited for a runner that was held back

**Found by** the simulator, in seed 540003995.

**How it showed.** After a restart, two runners ran out of time on a slow replay, a third got past it, and one of the two was wiped. The cell then had neither another try nor a verdict, and a sink was late.

**Cause.** Where only the log shows a wave to be unseen, the verdict waits for a second runner to hang. But no new runner starts beside one that may hang, and the exception for this case held only if the cell had no other runner at all.

**Fix.** The exception holds whenever only one runner may hang.

**Cost.** None.

**Test.** `scenarios/regressions/a-second-hang-is-never-tried.toml`.
