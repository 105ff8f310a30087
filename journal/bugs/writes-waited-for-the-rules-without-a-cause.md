# Writes that waited for an upgrade's rules were told that there was no leader

**Found by** a model's reading of [the fix that makes them wait](a-batch-met-the-old-rules-after-an-upgrade.md), which asked whether they may wait for ever. It was then tried on real processes.

**How it showed.** A cluster of 0.2.0 with about 100 MB of state was upgraded with one of three nodes away, on disks of under twice the state. The manual asks for three times.
The change that raises the rules had no room for its checkpoint. Writes got "no leader with a majority has answered this node", though there was one. They went on once the disks were enlarged.

**Cause.** The leader leaves such writes at its desk, and the gateway had one text for all that it gives up on.

**Fix.** While the graph has earlier rules, the refusal says so, and names the log line with the cause. The writes still wait, since under the old rules they might get wrong values.

**What else was tried.** With waves of about 0.5 s, the rules were raised. With waves of 2 s or more they were not within 100 s, but 0.2.0 refuses writes there too, as overloaded.
With two of five nodes away, on disks of two to three times the share, writes got 429 "disks are full" for the 30 s of one run, and went on after 3 s in another.

**Test.** `a_write_that_waits_for_the_newest_rules_is_told_so`.
