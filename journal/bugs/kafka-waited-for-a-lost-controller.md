# Kafka's input waited for a lost controller

**Found by** a model tester.

**How it showed.** A broker that led no partition died, and nothing counted for three minutes.

**Cause.** The check for compaction kept asking the dead controller. Its time-out was as long as its period, so each step of a round waited for it.

**Fix.** The periodic check gets a second, its period begins when it has ended, and its client looks for the controller every few seconds.

**Cost.** A broker that takes longer is found to compact only at a start or a gap.

**Tests.** None in the project, whose mock has one broker. The tester's has three.
