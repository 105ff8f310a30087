# What a change of the leader costs

## The problem
On 150 small machines in five sites, a destroyed leader cost 1,247 ms, and the simulator said about 990. Writes were refused, healthy nodes were called down,
and a planned stop cost as much as a crash.

A new leader now logs a `failover` event with the time of each step. In the simulator, it and the packets showed this:

| finding | cause |
|---|---|
| the simulator was too quick | its links needed no dial and had no slow start. A new leader has neither connections nor open windows. `links.tcp_start` adds both, and some 50 to 180 ms |
| writers sent everything again after 250, 480 and 720 ms | a gateway that waited for a leader looked like one that had failed |
| writes were refused | the gates took the wait for a queue |
| far nodes were called down | their chance to answer did not allow for a dial |
| with a site cut off, 9 MB were sent twice | heartbeats waited behind the backlog on a cold link, so its nodes were suspect, and the blocks seemed doomed |
| a client's waits stayed longer | it had moved to any node, mostly a far one, and never moves back. This is from reading the code, and the simulator shows it only faintly (median 110 ms, now 108) |

## What was done, and each change's gain
All figures are simulated: `scenarios/halvard/small-machines.toml` with `tcp_start`, all clients at the leader, and the longest time from a write to its output, in ms. Without a fault the median is 108.
"Before" is the same build with the changes switched off.

| the leader | before, three seeds | after | target |
|---|---|---|---|
| is destroyed | 1,038, 901, 955 | 859, 877, 813 | 750 |
| is destroyed, without `tcp_start` | 991 (the old build) | 683 | |
| is cut off with its site | 1,515, 1,321, 1,492 | 1,223, 1,225 | 1,000 |
| hands over | it could not | 355, 298, 301 | 250 |

No target is met with `tcp_start`. Each change was then switched off alone, with the leader destroyed unless the row says otherwise. Seeds differ by 80 ms by chance.

| change | without it | with it |
|---|---|---|
| nodes hold, and say so | 12,150 batches sent again. With 7 nodes and 4 million updates a second, 411 refusals | 1,893, those of the lost node's writers. No refusal. The time is the same |
| keepers announce the vacancy | with clients on all nodes, 5,295 sent again | none. The time is the same |
| a client moves within its zone | 947, 965 | 859, 877 |
| no quick verdict on an unheard node | a node called down in each of two seeds | none |
| patience with cold links, site cut off | 1,663 | 1,445, and 1,223 once a suspect no longer dooms a block |
| the first roster goes down the tree | 1.6 MB from the leader | under 0.1 MB. The time is the same |
| the last leader's rate, and round trips known at once | no difference in any run | kept, since the floor of 1 MB can bind only at rates that were not simulated |

## 1,000 nodes
Simulated: 1,000 one-core nodes in 25 zones on a flat network, 32 ingest shards, and only Halvard's calm load. The leader's whole zone of 40 nodes is destroyed. Two seeds each, in ms.

| | bid | elected | first wave saved | its outputs | longest from write to sink |
|---|---|---|---|---|---|
| before | 730 | 845 | 930 to 937 | 1,535, 1,539 | 1,651, 1,632 |
| after | 730 | 845 | 940 | 1,105, 1,178 | 1,186, 1,228 |

Outputs came only once the zone's other nodes were called down, half a second after the election. A new leader now gives up on the last leader's zone as soon as an answer is overdue, if none of it has been heard.
On 150 small machines with a site cut off, that gains little: 1,201 and 1,196 ms, from 1,241 and 1,219. Other changes lie between the two builds too.
Ten times Halvard in a storm had the same steps before the change, with outputs after 1,632 ms. A hundred times was not run. The 730 ms of silence are now most of the wait.

## What is left
Of 859 ms, 377 are the silence, 76 the election, and 350 the backlog on cold links. So the next gain is to open the windows to the likely roots during the silence.
With a site cut off, the new leader also sends heartbeats and views to each of its nodes until they are down.

## On real machines
`c4ce0efb` and 0.3.0 each ran once on one set of 150 small machines, with a new cluster for each case. [Another entry](earlier-figures-at-scale.md#150-small-machines) has the table. Every output of the runs with faults was right, and no target is met.
These are the new leaders' `failover` events, in ms after the last heartbeat:

| the leader | bid | promises asked | elected | log read | first wave saved | its outputs | backlog saved | longest wait | on 0.3.0 |
|---|---|---|---|---|---|---|---|---|---|
| is destroyed | 403 | 431 | 460 | 501 | 568 | 631 | 828, of 617 kB | 860 | 945 |
| hands over | 0 | 59 | 107 | 223 | 337 | 385 | it had none | 575 | 721 |
| is cut off with its site | 377 | 442 | 503 | 544 | 662 | 876 | it had none | 1,615 | 1,403 |

- **The simulator was right about a destroyed leader,** with 813 to 877 ms. The backlog is the largest step after the silence: 368 ms from the election, against its 350. We did not try again with `tcp_slow_start_after_idle=0`, so that cold links are the cause is not shown.
- **It was too quick for the other two,** by about 250 and 400 ms. In both the new leader had no backlog, so the writes came to it only later. With the site cut off, it had outputs 740 ms before the last write had. The rest is likely the client's search for another node, which begins in its own zone.
  That would also explain why this case has become slower, and why its waits then stayed near 210 ms, against 170 before the change. It was not traced.
- **Dated readings cost 70% more processor time than on 0.3.0,** with a higher median. That was not profiled.

A first dated run, which was to be checked, and a first cut of 15 s gave no report: the script ended their clusters before the benchmark had finished. In that cut the first outputs came after 1,015 ms.

## A rival for the heir
In one run of CI, a leader handed over to one node and another won. The heir had pledged its term, and refused the next heartbeat. So the leader stepped down and ended while the heir was still syncing.
The third node had yielded to the heir's probe, but that same heartbeat had made it forget that, and its own turn came 20 ms later.

The resignation now names the heir, and the others wait for it as for any rival. With syncs of 40 to 60 ms, six seeds of six had two candidates before, and have one now.
A leader that must stop also takes the healthiest node as its heir. Before, it took none unless one was wholly well.

## Options that lost
- **Bid as soon as most keepers miss a heartbeat.** It would gain 220 ms, and depose a leader for a pause of 150 ms.
- **Probe early, and bid at the usual time.** The probe is only about 15 ms of the path once the dials are done.
- **Each gateway asks the keepers whether the leader is lost.** That is a packet from every node for each late heartbeat.
- **Hold whenever the leader is silent.** A node that is cut off would keep its clients from leaving.
- **Tell HTTP clients of a hold by a status of 102.** The HTTP library sends no such answers. So a client asks with a header, and gets 202, blank lines and then the real answer, which renews any read time-out.
- **Take the oldest writes of all gateways first.** It was built, and changed no run by a millisecond.

## On the release
The same three cases ran once more, on 149 small machines, with every output right. Times are in ms after the last heartbeat.

| the leader | bid | promises asked | elected | log read | first wave saved | its outputs | backlog saved | longest wait | before | target |
|---|---|---|---|---|---|---|---|---|---|---|
| is destroyed | 377 | 404 | 431 | 451 | 550 | 650 | 1,122, of 554 kB | 935 | 860 | 750 |
| hands over | 0 | 21 | 59 | 106 | 192 | 276 | it had none | 383 | 575 | 250 |
| is cut off with its site | 378 | 434 | 489 | 505 | 620 | 784 | it had none | 1,215 | 1,615 | 1,000 |

Nothing was changed for the cut site, so its gain is chance or the set of machines. Another cut, on a third set, cost 1,203 ms, and there we traced the client. Times are from about the cut:

| ms | |
|---|---|
| 250 | The writers give up on the leader and try its neighbour, which is cut off too. The sink does the same at 360 |
| 500 | The writers reach another site, and are told to hold. The sink follows at 630 |
| 765, 865 | The first receipts, and the first frame |
| 865 to 1,210 | No receipt comes. The leader's first outputs from all cells are at 943. At 940 the writers move to the new leader, and send everything again |
| 1,420 | The backlog is through |

So the guess was half right. The try in the dead site costs 250 ms, but it runs beside the election. The rest comes after the election, and we did not find why the receipts pause.
The next things to try are that writers stay with a node that holds their batches, and that a new leader's cells get more room while they catch up.

The dated storm was checked for the first time: p99 481 ms on 16.5 cores, against 380 on 21.5 on another set. It was not profiled there.
