# A large state or history misses the limits on time

**Found by** earlier benchmarks (K31). It is open.

**How it showed.** A cell that lost both runners took 2.5 s with 2.5 GB of state. A node with an emptied disk needs over 60 s to be a replica with over 2 GB of history.
Values stay right.

**Cause.** Both must move bytes, and the limits do not grow with those. A refill also rests between its bursts, and is capped at 84 MB/s, so as not to hold up live waves.
Even without rests, 6 GiB takes 77 s at that cap.

**Attempts.** All ran in the simulator, with slow links in place of gigabytes, on one seed each. None ran on real processes.

| Attempt | Result |
|---|---|
| A third runner, so that two deaths leave one | With two, 5.5 MB of state on 50 Mbit/s stopped frames and writes for 1.3 s. A third helps only on up to six nodes, where a minority is two, and costs half as much work again. On disks of 2 MB/s it was worse: a read of all signals got no answer for 60 s, where with two runners writes stopped for 5 s. Not kept |
| A refill without rests | 4.8 MB on 2 Mbit/s still took over 60 s. On 3 Mbit/s the run ended 7 s sooner, and the longest wait of a sink rose from 193 to 351 ms. Not kept |
| Bursts down to 16 KB, in place of 256 KB | That case passed, 33 s after the loss. But it does nothing for gigabytes, which the cap holds back. Bursts also halve for a busy disk, so it may slow refills under load, which was not measured. Not kept |
| The same, but only while the link has yet to carry a burst | Each burst had held up the heartbeats, so 12 seeds had 473 elections. Now they have 2, and 11 pass where none did. The other is late before its fault, as it was. Kept |

No change of pace can keep a fixed limit for every size: 6 GiB in 60 s is 107 MB/s, which is most of a gigabit link.

**Test.** `scenarios/open/refill-on-a-slow-link.toml` shows the refill. The loss of both runners has no test. Writes are refused meanwhile, so the simulator's limit is 5 s,
and the links that were slow enough for that failed without any fault.
