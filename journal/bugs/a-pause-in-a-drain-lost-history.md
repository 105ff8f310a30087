# A pause in a drain lost history

**Found by** a model tester.

**How it showed.** A node that was handing over its history was paused for 2 s, or restarted. The drain ended, and a named sink got 410.

**Cause.** The leader waited only for a leaver that was up.

**Fix.** A silent leaver is waited for until the history is safe without it, or for `evict_after_s`. Only one that was away when it was drained is not.

**Cost.** A leaver that dies may stay that long. So may one that was drained while it was away, after an election.

**Test.** `a_leaver_that_falls_silent_is_waited_for_until_it_is_given_up`.
