# Cells chased swinging costs

**Found by** the simulator's check that a calm cluster comes to rest, in seed 521.

**How it showed.** On 15 nodes of one core, three runners a second were started for as long as the run went on, two minutes after the last fault.

**Cause.** Each second, every cell's cost was set to its runners' last measurement. Where waves differ, that swings by more than the 15% that a move must gain. Moves end only while costs stand still, and small cells in a small cluster pay nothing for one.

**Fix.** A cost is the mean of about 16 measurements, and changes only once that is off by half. The first measurement counts at once. The same seed then starts 39 runners from second 40 to 90, against 146, and comes to rest. Those follow a cell whose cost keeps growing.

**Cost.** A cell that gets ten times as costly is placed anew after a second or two. One that gets cheaper takes about seven.

**Test.** `steady_costs::tests`, and seed 521 in `.ci/determinism`.
