# A wave's time was 3 s behind after a power cut (open)

**Found by** the simulator, seed 11907845 on 7880328.

**How it shows.** Two of five machines are destroyed, the clock of a third is 3 s slow, and the three that are left lose power for 2.8 s, counted to the next leader.
Waves then go on at the slow clock's time, although four of the five clocks were right.

**Cause.** The new leader hears one clock that agrees with the log, and two that are 2.8 s ahead of it. Two of five are a minority, so it does not follow them.

**Why it is not fixed.** The leader would see just the same if the outage had been short and those two clocks had jumped ahead, with the third and both absent ones right.
Following them would then let a minority move wave time ahead, which closes periods early and cannot be undone. Time that is behind is made up as soon as a majority of
the members agrees, such as when the dead ones are evicted or replaced. The nodes' uptimes would give a better lower bound (0.9 s behind here), but none for the outage itself.

**Test.** `scenarios/open/11907845.toml`.
