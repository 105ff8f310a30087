# Rolling upgrades

## The problem
Each release had needed all nodes to stop, which leaves a grid without alarms. Four things stood in the way. Connections demanded an equal version. Records were always written in the newest format.
Nodes compared the code of the standard kinds. And a new leader raised the rules by itself.

## Where the version lives
| option | why it lost, or won |
|---|---|
| agreed for each connection | Relays pass on encoded messages, and sessions outlast connections. It says nothing of disks or rules |
| in the roster and in the program, as first planned | A node adopts a roster before it is saved, and a later term may replace it. So a node could write the new format in a cluster that stays at the old version, and could then not go back. There would also be two points of no return |
| **only in the program** | A change of the program is already one block, which a log has or lacks. The raise needed no new rule of elections, and no new model |

The first two were rejected on paper, and not built.

Wire and disk follow the log. A node switches once it knows that the block is saved, so whatever it then sends or writes is proof. That spares a field on disk: the format of the last record is the
node's version. A node without a roster speaks its oldest version, and then that of whichever member spoke last, so a newcomer can raise nothing.

A member may still go back between its last word and the block. No check can close that gap. It is refused when it hears the new version, or when it wins an election and finds the block.
A packed program begins with its version for that reason, or it would have been called damaged.

A member that is down blocks the raise. To go on without it would work, but the operator would learn only at its return, with one failure already used.

## The second program
| option | cost in CI | what it shows |
|---|---|---|
| a second build, with a feature | every crate of ours once more. That is about 20 minutes of processor time | |
| one program with a switch in the environment | none | Users would install the switch, and the old side could read the new bytes |
| **a feature that only tests' builds have, with the test's own program as the next release** | one link, and 10 s for each run | As the old side CI also takes the release build, which it has anyway, and which truly lacks version 5 |

The design review expected the simulator to test only the gates, as it holds one build. But a program's versions are a property of its `Kinds`, so each simulated machine can have its own, with the other wire
and formats. Only the other rule is left out there, so that the oracle holds. Drawn faults then strike while all nodes go forwards, back and forwards. The third seed found a bug that three real nodes
could not: a group's root encoded the messages that it deals out without a version.

## What a stop costs
The target was no wait over 1 s. Simulated, on 150 machines in five sites (`scenarios/halvard/small-machines.toml`), the longest time from a write to its output in three seeds, in ms:

| SIGTERM to | |
|---|---|
| the leader, with all clients on it | 349, 438, 394 |
| the busiest runner | 205, 206, 178 |
| all 30 nodes of one site, with the clients spread over all nodes | 448, 327, 244 |

So a runner, a hub or a gateway needs no handover of its own, and none was built. A process that ends closes its connections, so peers and clients move at once, and twins already run.

On real processes: three nodes that shared four cores of a machine with a load of 100, with 200,000 meters and 171 MB of state on a node, under Halvard's calm load, which was not checked. Each run restarts all three.
The figures are the longest waits in ms, for an alarm and for a fresh read of 64 meters' bills. Without a restart those were 111 and 117.

| the next node goes | alarm | bills | seconds for each node |
|---|---|---|---|
| after `/readyz` | 548, 505, 464 | 1,173, 1,236, 757 | 1.3 to 2.4 |
| after `status --wait` | 354, 369, 869 | 331, 387, 1,070 | 1.5 to 12.7 |
| the same, with 2.5 GB of history on each node | 457, 722, 264 | 799, 956, 282 | 9 to 11 |
| the same, from the release build to the rehearsal's, once | 362 | 624 | 2.5 to 9.4 |
| the raise, once, on the rehearsal's build, which is hardly optimised | 550 | 860 | its hold took 76 ms |

`/readyz` and `cells_without_twin` were the obvious signs that the next node may go, and both come too early. A node that has just started gets no cell before the next checkpoint, and a
runner counts as a twin from the moment that it is assigned. So the next stop can take a cell's only running copy. `settled` therefore goes by the runners' reports. It is one bit in the heartbeat: in the view it
would have sent every node a new view at each flip. It is not part of `/readyz`, which would then take all nodes out of a load balancer whenever one twin is behind.

One of the seven runs that waited for it still missed the target, at 1,070 ms. Its cause was not traced.

## What is left
- The raise loads every cell again, so its wait grows with the state that is in memory. It was not measured past 200,000 meters.
- Nothing pins the bytes of version 4 yet, since they may change until its release. After that, run the rehearsal with `WAVEFRONT_PRESENT` naming the released program, on a graph with every kind. Twins then compare them.
- A stopping leader prefers no upgraded heir, so one round may change the leader several times.
