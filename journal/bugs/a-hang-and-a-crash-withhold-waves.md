# Waves are withheld when a reactor hangs and all its runners are lost

**Found by** the author of quarantines, and listed in the manual.

**How it shows.** The reactor's cell waits for ten time-outs. Reads and sinks of what depends on the reactor then never get the waves from the hang to the quarantine.

**Why it stays.** Take two runs. In one the reactor finishes the wave, a sink gets its value, all runners die, and on their heirs it runs out of time. In
the other it never finished. Both leave the same log and the same answers from every living node. So whatever the cluster gives for that wave, it gives
in both, and an error would contradict the sink in the first. The same holds for twins that disagree, when one of them is lost. Only saving each wave's
outcome before it is shown tells the runs apart, which is a new protocol: see [quarantines and waves that were seen](../quarantines-and-seen-waves.md).

**A limit,** which the manual states. No value is wrong, and no update is lost. `tests/finds/operator/hang_and_restart_withhold_waves.py` checks that.
