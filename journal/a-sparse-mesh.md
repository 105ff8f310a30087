# A sparse mesh, and hosts that are short of cores

## The problem

1,000 nodes ran on 40 machines of 8 cores, of whose hosts about 8 took 35 to 65% of the time. With 32 shards and a storm of 30 million updates a second, the cluster dialled 35,000 times a second without end, and took 6,000 detours a second.
Each machine had up to 24,000 sockets. The leader called nodes down 485 times in 50 s, and its thread was always busy. The sick machines got up to twice the packets of the sound ones.

The simulator shows it with 120 nodes in 17 s of processor time, once `patient_from_nodes` is 0 and one zone is slow. Counting each first packet between two nodes by its kind showed who dials.

## The causes

Every fallback led to a direct connection. That is right among five nodes. Among 1,000 it means that 700 senders each dial all 25 nodes of the machine that is least able to answer.

| Fallback | Now, past 200 nodes |
|---|---|
| A slow node relayed nothing, so a slow machine had no relay | If under a quarter of a group is prompt, its slow members relay. This holds at any size |
| The next member stood in for a stalled relay, and then the next | One stands in |
| A fragment's second try went straight | It takes the other relay, and later tries take a carrier |
| A new runner asked half of all nodes for its state, and cutters sent straight to takers | Both go through carriers |
| A stall set off a search among random members, and a new dial | Neither, if the view calls either end slow or down. A search waits for a second time-out, begins with the node's own peers, and spares the leader |
| Each change of a verdict sent a view | One in 325 ms, and four at once after a quiet time |

Waves with shards are also 84 ms apart at least, where they were 25. Fixed waves of 100 ms had saved a third of the machines' time.

## What it gained

One seed each, with 120 simulated nodes. Waits are p50, p99 and the longest, in ms.

| Fault | Build | Dials | Detours | Waits |
|---|---|---|---|---|
| none | before | 1,945 | 0 | 59, 78, 96 |
| | sparse | 1,618 | 0 | 63, 82, 90 |
| a fifth is 200 times slower for 5 s | before | 6,545 | 128 | 59, 1,389, 3,884 |
| | sparse, in three builds | 3,194 to 3,826 | 0 to 11 | 65, 1,134 to 1,582, 1,328 to 1,839 |
| a storm far beyond the cores | before | 7,123 | 21,786 | 42 elections, and no recovery in 60 s |
| | with all below | 2,560 | 3 | no election, but the backlog's batches waited up to 23 s |

On 40 other machines, at 10 million updates a second, dials fell to about 1,000 a second, and sockets to 7,000 a machine. There was no election, though the leader's host took 40% of its time.
The changes were made together, so what each gains alone is not known. With a better throttle in the clients, a later run served 30 million a second, with receipts after 510 ms.
But before that, receipts took 650 ms, and outputs were 0.9 s old. The late waves named the same few machines again and again, which led to the next three changes.

## Keeping work off such hosts

| Change | Simulated case | Before | After |
|---|---|---|---|
| A node that keeps falling silent stays slow for 10 to 80 s | a fifth pauses for 0.6 s in every 1.7 | not run | no runner starts after the first pause |
| The code is chosen so that the nodes which are not slow suffice | the same | 78, 772, 1,131, with 617 blobs sent again | 62, 541, 677, with none |
| | a fifth loses 15% of its packets | 198, 903, 1,523 | 125, 602, 1,121 |
| A small zone with far more slow nodes than the others is shunned | two of ten zones stand still for half of the time | 120, 386, 497 | 69, 298, 497 |

- **The quorum needed the sick machines.** A blob of 1,000 nodes needs 832 holders, and eight machines have 200 nodes. The narrower code costs up to twice the bytes.
- **No node of a sick machine is slow for long.** Its timers pass the threshold about once in 40 s, and the verdict lasts for 5. But the four worst machines had 26 to 31 verdicts each, and most others under 5.
- **A wrong first rule** compared a zone with the median one. In an overload, chance then shunned two sound zones, which is work that lateness causes. Nothing is now shunned under load.

## A rebalance took a second

When a storm of 10 million a second ended, the idle leader stood still three times in a row for 1.1 s, and was deposed. There is no profile of that, but a rebalance is due once a second, and for each of up to 85 moves it tries each runner on each host.
With 1,000 hosts and 746 cells, of which the budget lets 32 move, one took 344 ms in a test, and found 38 moves. It now ends after a million tries, which took 29 ms and found 8. With all cells free it takes 27 ms either way.

## Special cases

The rule that cells stay where three or more nodes are slow is gone: at this size it always held, and the budget for moves does its job.
I also deleted the leader's grace for late timers, since [the pulse](a-pulse.md) seemed to replace it. That was wrong: it is how followers first hear of a load. With 200 simulated nodes on two cores, three seeds sent 11 to 20 blobs again without it, and 0 to 10 with it.
So `stall_us` stays, and so does `are_loading`. No general rule covers a start, in which no answer comes at all.

## What is left

- A change of the program is cut and encoded for all members on the leader's thread. That took 1.8 s in one run, which no pulse excuses. Every node also reads the whole graph again, even if only the shards change.
- A leader stays on a host that is short of cores.
- In an overload the simulated cluster serves in bursts, as the allowance for load ebbs and returns.
- A lost leader's machine costs 1.35 s in the simulator, with small states. On 40 machines at 30 million a second it cost 3.9 s in one run, with one election: the bid came after 577 ms, the mandate after 1,087, the first wave was saved after 1,673, and its outputs waited until 2,370 for a cell that replayed from its checkpoint.
