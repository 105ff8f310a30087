# Waves that could not be saved aged readings

**Found by** a model tester.

**How it showed.** While most disks hung for 8 s, meters went stale and an alarm came on.

**Cause.** Only a gap between two waves is an outage, and a leader that could not save went on making up to 512 waves.

**Fix.** It makes none once the oldest has waited a second longer than two usual saves. The next wave logs the gap.

**Cost.** Cells do not compute ahead during such a stall.

**Tests.** The tester's script, with real processes.
