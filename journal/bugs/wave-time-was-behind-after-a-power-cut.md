# A wave's time was 3 s behind after a power cut (a limit: no fix is possible)

**Found by** the simulator, seed 11907845 on 0.2.0. The scenario fails in 250 of 400 seeds.

**How it shows.** Two of five machines are destroyed, the clock of a third is 3 s slow, and the three that are left lose power for 2.8 s, counted to the next leader.
Waves then go on at the slow clock's time, although four of the five clocks were right.

**Cause.** The new leader hears one clock that agrees with the log, and two that are 2.8 s ahead of it. Two of five are a minority, so it does not follow them.

**Why no fix is possible.** Take five members, of which D and E are gone, and two histories that are the same until the power fails. Steady clocks start anew at a boot.

| | The outage lasts | After it |
|---|---|---|
| 1 | a minute and an hour | A and B are right, and C is an hour slow |
| 2 | a minute | A and B are an hour fast, and C is right |

In both, most clocks are right at all times, and a majority runs. Every clock, disk and packet of A, B and C is the same in both, so they do the same in both.
If they go by A and B, time is an hour ahead in the second. If they go by C, it is an hour behind in the first. If they wait, a working majority takes no writes, which breaks a promise.

The cluster goes by C, since time that is behind is made up as soon as a majority of the members agrees, such as when D and E are evicted or replaced.
Time that is ahead closes periods early, and cannot be undone.

**Ideas that fail.** A node could store how wrong its clock was before the outage. But C may have been slow before it in both histories, and been set right by its boot in the second.
The nodes' uptimes give a better lower bound (0.9 s behind in the seed), but none for the outage itself.

The manual states this limit. Its scenario is `scenarios/open/11907845.toml` of 0.3.0.
