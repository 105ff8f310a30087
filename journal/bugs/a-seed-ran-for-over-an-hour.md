# A seed ran for over an hour

**Found by** a sweep of the seeds from 25340000 to 25342000 on 5d7c90d. One run was stopped after 69 minutes.

**How it showed.** Played one by one, only seed 25340389 went over 40 s of CPU. It had reached second 45 of 90 after 12 minutes of CPU.

**Cause.** Neither a node nor the simulator looped: the simulated time went on. The seed rots and restarts a minority of its 20 nodes every 53 ms until the traffic ends.
That pattern is made for runs of 30 s, and another had made this one 90 s long, so it got about 1,490 rounds in place of 360.
Each start reads the head of every segment, and with segments of 4 KB and a checkpoint after each round those ran to thousands. So the cost grows by the square of the rounds.
Seed 8260251 has the same two patterns, and took 134 s. Seed 8260267 took 12 s.

**Fix.** In a run that was made longer, a drawn fault that repeats begins later by as much. It is as dense as before, and has as many rounds as in any other run.
This changes about one seed in a thousand. The nodes are as they were, so a scenario file with that many rounds is as slow as before.
Seed 8260251 now takes 19 s of CPU. Seed 25340389 takes 4 s, and says little, since it now loses most disks before the rounds begin.

**Test.** `a_longer_run_repeats_no_fault_more_often`, which counts the rounds.
