# One benchmark on 1,000 nodes reported a wrong frame (not repeated alone)

**Found by** the author of [the rate for each node](../rate-for-each-node.md#the-wrong-frame), who suspected that two benchmarks had run on the cluster at once.

**The attempt to repeat it.** 200 nodes with four shards on one machine, and Halvard's storm through all of them, three times each on 0.2.0 and 95970fc.

| | Runs | Result |
|---|---|---|
| one `bench` | 6 | every frame and final value is right |
| two at once | 6 | "the frame of wave N is wrong" in each, with the remark that a wave holds a batch for which this benchmark has no receipt |

So a second benchmark gives that very message, and one alone did not. That cannot prove what happened in the first run, and 1,000 nodes were not tried. Nothing was changed.

**A false alarm on the way.** With two benchmarks on a machine that was already ten times overloaded, 200 nodes had dozens of elections and saved nothing for a minute, while one run of 0.2.0 got through.
On an idle machine neither build had an election, also on 8 cores. They were not compared under an equal overload.
