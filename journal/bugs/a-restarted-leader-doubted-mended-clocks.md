# A leader that had restarted doubted mended clocks

**Found by** the author of [an earlier fix](repaired-clocks-set-readings-aside.md). No release had it.

**How it showed.** All clocks went back an hour, and the nodes restarted. Once the clocks were right again, live readings were set aside for a minute.

**Cause.** The time that the clocks had left was only in memory. If they went back during an outage, as when a power cut resets them, nobody had ever known it.

**Fix.** From version 5 on, each block whose time is ahead of the clocks tells how far those may return. It also tells whether the step was unseen. A return may then go up to a day further.

**What cannot be had.** Clocks that are mended after a long outage look just like clocks that were mended in the outage and then jump ahead again. The first takes one fault and the second two,
but only the second closes periods for good. A day covers most outages, and no wrong year.

**Cost.** About 7 bytes a block while wave time is ahead.

**Tests.** `nodes_that_restart_long_after_a_step_back_follow_the_repair` and `clocks_that_were_set_back_in_a_long_outage_are_followed_once_repaired`.
