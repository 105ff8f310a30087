# A node that died while most were paused is called a replica (open)

**Found by** the simulator, in seed 77100460.

**How it shows.** Three of five running nodes are paused for 9 s, and one of them is destroyed. 80 ms after the other two run again, all call it a replica. No value is wrong.

**Cause.** Not shown. A leader that has overslept probably gives every peer its time-out anew.

**Not tried.**

**Test.** `scenarios/open/dead-in-a-pause.toml`.
