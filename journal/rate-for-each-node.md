# The rate for each node

## The problem
At 1,000 nodes the highest rate that held p99 ≤ 500 ms was 51,000 updates a second for each node, against 120,000 at 100 nodes. The aim is 70%.

I measured with a temporary build that counted packets by kind, logged when each stage finished every eighth wave, and read its
time-outs from a file. The machines were 38 of 8 cores, or 12 with 316 nodes that were given the 32 shards, the wave and the time-outs of 1,000.
Each figure is one run of 6 to 20 s, and only the first was verified. **The machines differed from one set to the next, and so did the same run, often by a factor of two.**

At 42 M/s a machine kept 5.0 cores busy. Reactors, gateways and the generator took 1.0. The rest went on 19,000 packets a second,
8,000 of them scraps and their receipts inside the machine, and on the syncs between those.

## Attempts
| | change | measured |
|---|---|---|
| 1 | **Writers keep to the nodes that their client was given.** It had taken 8 neighbours in the list of all, which lie on one machine, so some machines served four generators and many none | the busiest machine's gateways: 1.07 cores at 42 M/s before, 0.46 at 60 after |
| 2 | **No beat between two waves.** Heads close on a beat, and one came every 50 ms of a 70 ms wave, so they fell into two phases | 316 nodes: 4.1 to 3.5 cores a machine, 13,500 to 8,400 local packets a second |
| 3 | **One lane for all heads, and a relay that waits for the rest** | 3.5 to 3.2 cores, 6,000 packets. On 1,000 nodes at 60 M/s, 2 and 3 took p99 from 536 to 425 ms |
| 4 | **The intakes' states at different times.** Nearly all slow parcels fell in a checkpoint's first 0.3 s, when 32 receipt tables went out at once | that spike is gone from the traces. Repeated runs on one cluster had swollen the tables, so it looked worse than it was |
| 5 | **A spare lane is let go.** A runner that had once called the other intake got both copies for good | shares at 84 M/s: 48 MB/s a machine after some overloads before, 30 to 34 after |
| 6 | **At most two twins of intakes in a zone, and no second copy of a parcel that is on its way.** Four shared a machine, and one that was late asked again over the same link | a twin had fallen 5 s behind, at 0.75 s a second. Later runs still showed a slow one now and then |
| 7 | **Parcels at three times their size, not four** | 81 to 72 MB/s a machine at 72 M/s. No gain in p99 was visible on 300 nodes: 347 and 353 ms, against 254 and 3,852 without |
| 8 | **A wave waits up to a quarter longer for a late shard** | 96 M/s: p99 561 ms without, 374 with. An earlier pair at 60 M/s gave 425 and 389 |
| 9 | **Freed memory is kept from 1 MB/s on**, not 16. These machines take free pages back, and are slow to return them | 316 nodes at the load of 84 M/s, alternately: 1,674 and 486 ms without, 322 and 401 with |
| 10 | **A client's limit ends once it is not reached.** One refusal in the calm had left a window that grew by an eighth a round trip, into a storm of 14 times the rate | inferred from one run with p99 2.7 s and a short stall; not measured alone |

Every parcel still goes to every node, so any minority may still be lost. The small clusters gained too. On the same machines, 100 nodes at 9 and 11 M/s
had p99 of 1.7 to 3.8 s before and 344 to 429 ms after, on two sets; a third set failed both ways. 300 nodes at 24 M/s had 3.0 and 6.9 s, and then 347 and 353 ms.

## Not adopted
- **Shorter waves**, which I had meant to try. At 55 ms and 72 M/s the cluster fell behind: p99 837 ms against 477. Shorter holds in the relays gave 652.
- **Longer waves.** 100 ms saved a sixth of the processor time, and added 90 ms to p99. At 300 nodes 50 ms was better in one run and far worse in the other.
- **Heads that close 15 ms after the beat**, behind the shares. The median fell by 12 ms, but more parcels missed their wave: p99 540 against 389.
- **Holding shares and blocks as well, and one lane for batches and answers.** They saved some hundred packets a second, and no time that I could see.

## Wrong guesses
- *The tail is lost packets.* 1,760 of 2,010 segments that were sent again were probes, and nearly all of those needless.
- *The network has room.* The mean has. But a machine that took in over 100 MB/s, in a burst each wave, had a standing queue of 120 ms.

## The start
The founder marked hundreds of nodes down, and 5,000 to 11,000 connections stayed on each machine. There were four causes.

- Unpacking the program starved whole machines for 20 s. The founder found 101 nodes ailing, and then itself; runners took their producers' silence
  for broken links. [A smaller program](a-graph-on-every-node.md) cut that to 6 s, and nobody is judged meanwhile.
- A term begins without relays, but the program's pace took each group for two copies. So it went out 13 times too fast, connections timed out, and 325 nodes were marked down.
- Six starts were then clean, and two on slower machines were not: 237 and 166 down. The first roster still goes to each node by itself, about 80 MB, and went again after 0.9 s.
  That now waits 2.8 s, and a broken connection is no death until the start is over. Sending the first roster through relays would remove the cause; it is not built.
- A wide subscription's first values came straight from all 1,428 runners. They now take the relays.

## The wrong frame
One run at 42 M/s had reported "the frame of wave 565 is wrong", with two benchmarks probably on the cluster. Two overlapping runs on five local nodes gave
"the frame of wave 560 is wrong" at the first try. `bench` now adds that a wave holds a batch without a receipt, which the indexes show.
That explains the message, and cannot prove what happened in that run. Six later runs on 1,000 nodes at 120 to 260 M/s, each on a new cluster, were all right.

## The final runs
The ordinary build with default settings, a new cluster for each run, and 25 nodes on each of up to 40 machines. Every run that ended was verified.
Each entry is million updates a second, and p99 in ms, in the order in which they ran. Bold ones missed 500 ms.

| nodes | machines | runs |
|---|---|---|
| 100 | 1 to 4 | **10: 2,519**; **10: 6,603**; **8: 572**; 7: 174; 9: 200; 11: 434; 13: 431; **15: 12,607** |
| 100 | 5 to 8 | 10: 296; 12: 243; 14: 215; 16: 233; **19: 3,025**; 18: 203; 20: 319; **22: 5,562** |
| 100 | 9 to 12 | 10: 100; 12: 232; 14: 244; 17: 207; **21: 6,279**; 18: 210; 19: 371; **21: 5,632** |
| 100 | 21 to 24 | 18: 365; **21: collapsed** |
| 100 | 25 to 28 | 20: 243; **21: 9,150** |
| 100 | four more sets | **18: 1,195**; **20: 2,728**; **20: collapsed**; **22: 6,283** |
| 300 | 1 to 12 | 24: 148; 30: 162; 39: 133; 48: 162; 60: 353; 66: 307; 72: 373; **78: 1,225** |
| 300 | two more sets | **72: 1,366**; **84: 8,790** |
| 1,000 | all | 130: 269; 180: 379; 220: 365; **260: 915**; 240: 464 |

So the rate for each node is 200,000 at 100 nodes and 240,000 at 1,000. The five runs with faults are all in [the earlier figures](earlier-figures-at-scale.md).

**The step from 51 to 240 M/s is not the code's alone.** Nearly this code had held 60 to 96 M/s on earlier sets of machines, whose tunnels carried
about 220 MB/s at most; these sent over 300. Each generator was also given the 25 nodes of one other machine, which loads all gateways evenly. The old build
did not run on these machines. The ratio between the sizes compares like with like, except that several small clusters often ran side by side.

What gives way at 260 M/s was not isolated. The median machine kept 4.4 cores busy and the leader's 6.2, and the busiest sent 354 MB/s.

### Two failures
- **The leader's machine.** Destroying it in the storm gave p99 1,649 ms and a longest wait of 2,712. A new leader stood after 1.1 s. Writers got 604,000
  refusals for overload, and sent 1.5 million batches again. The wait was for receipts: none took over 660 ms from there to the sink.
- **Collapse.** On 100 nodes at 20 M/s, live nodes were marked down from the storm's third second, and the leader stepped down 25 s later. Four minutes on there had been
  69 elections and no checkpoint. With the generators gone, each machine still sent 100 to 550 MB/s. One node had started 222 runners and sent 3.6 GB.
  My guess is that moved cells fetch all parcels since the checkpoint, which fills the links and causes the next false deaths. [That was part of it](full-links.md).

### After the fix for that collapse
`f4f8729` ran on another 40 machines, which were slower: the build before it had p99 3.2 s there at 130 M/s (not verified).

| nodes | runs |
|---|---|
| 100, on six sets | 12: 306; **13: 797**; **14: 3,072**; **16: 1,134 to 21,774** in five runs |
| 300 | 39: 430 |
| 1,000 | **130: 821**; **130: 671** (not verified); **110: 531**; 100: 345 |

That is 120,000 and 100,000 for each node, or 83%. The storm with a machine destroyed had p99 228 ms, and a longest wait of 1,674.
