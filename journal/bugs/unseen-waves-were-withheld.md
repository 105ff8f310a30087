# Waves that nobody had seen were withheld

**Found by** a model tester, and the simulator.

**How it showed.** The leader was paused shortly before another node's copy differed, and the wave was withheld in 6 of 16 seeds. A reactor that hung while two of its nodes died held its sinks for eleven time-outs, and those waves were withheld too.

**Cause.** The proof that a wave is unseen needed the word of all its runners but one.

**Fix.** A wave whose [fingerprint](../recorded-outputs.md) is not in the log is unseen. Two runners that run out of time on it suffice for a quarantine.

**Cost.** After a restart of all nodes, a slow replay first runs into the usual time-out, and only then gets the longer one.

**Tests.** `one-errs-after-a-pause` and `hang-beside-two-deaths` in `scenarios/juries`, and `excuses::no_sink_is_late_behind_a_reactor_that_is_given_longer`.
`record/pause_beside_a_differing_copy_withholds_a_wave` tries pauses on real processes, but did not show the bug.
