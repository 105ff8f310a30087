# What no vote can mend

Two bugs were left for reactors that are not deterministic. The first has since been [fixed](recorded-outputs.md).

## A seen value changes after both its voters are lost
`record/released_value_changes_after_voters_are_lost`: a sink gets -5, all nodes restart, and all three new copies agree on 5.

After the restart, that run and one of a sound reactor that always gave 5 have the same disks. So the cluster must withhold the waves of sound reactors after every such restart, or have saved something of the outputs before the sink saw them.
Three places for that were tried (`tried/recorded-outputs.patch`). The first two were tried in the model only, with two losses, against the claim that a released value never changes.

| | result |
|---|---|
| Each juror saves its ballot on its own disk before it sends it | Safe on three nodes (1,199,200 states). Broken on four, as the successor is on another machine. It also puts a sync into each step |
| The leader logs what was released, and sinks do not wait for that | Broken: both voters can be lost first, as in the script. It would only shorten the window from a checkpoint's 10 s to a wave or two |
| Sinks wait until the log has it | This closes the hole. Its wait was built, without the digests, and measured |

The simulator, five nodes, a chain of three compared reactors, 100 batches a second. The figures are each of three seeds' median from write to sink, in ms.

| links | now | sinks wait for the log |
|---|---|---|
| 0.1 to 0.3 ms | 1.8, 1.6, 1.6 | 20, 21, 22 |
| 1 to 50 ms | 56, 158, 109 | 132, 280, 152 |

The record rides on the next waves there. A report and a wave of its own would cut most of the first row, for twice the waves. The second row is mostly round trips, and would stay.

It was not finished. Every sound reactor of a user would pay that wait, and two parts are missing. A digest for each cell names no reactor, and one for each reactor is as large as the outputs,
so waves would have to be withheld without a quarantine. And the mark must be one for each cell, or a hang holds up all sinks. So a fix is possible, at about twice the latency.

## Two copies that err alike raise an alarm
`record/two_valued_reactor_gives_an_arbitrary_alarm`. No rule of voting can prevent it.

Take two runs with the same inputs. In the first, A and B are sound and say true, and C is dead. In the second, A and B err and say true, and C's false is late.
Until it arrives, every other node has the same messages in both. The first run must give true within 2 s, as a majority is up. So the second gives true too.

A rule that waits for the third ballot for a while, and stops at any difference, would pass the script. It would have every wave wait for its slowest copy,
which [cost 2.6 times the median and up to a second for a pause](two-of-three.md) with two runners, and it would take the value from sinks whenever one copy errs.
It mends no such reactor either: three copies of a random bool all agree in one wave of four. More copies only lower the odds.
