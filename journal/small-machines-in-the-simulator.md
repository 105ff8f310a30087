# Small machines in the simulator

## The problem
On 150 one-core machines in five sites, 0.1.0 collapsed with no fault. We saw it in our first run: 30 s of storm, p50 566 ms, p99 21.7 s,
180,000 of 300,000 updates a second served, and leaders that resigned one after another as "far slower than the others". The simulator
showed nothing, because a message cost 2 to 3 µs there, jobs had cores of their own, and a lost packet was simply gone.

## What changed
- A machine's cores are shared by the protocol, its jobs and the network stack, which takes `packet_us` for each packet and `byte_ns` for each byte.
- A loss on a link delays what follows it on the connection, as TCP's does. Only a cut or a restart loses data.
- Zones have round trips of their own.
- A run reports its latency, its busiest core, and the busiest node's bytes and packets.

`scenarios/halvard/small-machines.toml` is the storm on those machines.

## Calibration
The core of 0.1.0, in the storm:

| µs a packet, ns a byte | p99, ms | |
|---|---|---|
| 30, 20 | 315 | the leader's core at 94%, 74.5 bytes an update, 152 packets a wave (real: 81 to 90, and 152) |
| 40, 20 | 326 | |
| 60, 30 | 639 | |
| 40, 30 | collapse | seed 1: five elections with no fault |

So the collapse is a cliff a little past a full core, which explains why one real run in three had it.

**Wrong guess.** We took 30 µs a packet from the roofline. The first build that did well in the simulator (p99 129 ms, 55% of a core) had a p99 of 254 ms and 70% on real
machines. A small write there took 72 µs in the system call alone: the network is a tunnel in user space, and one message is four segments with
their acknowledgements. That scenario now uses 80 µs and 20 ns. The machines' IP byte counters count each byte twice for the same reason, which misled us for a while.

## How well it predicts
With 80 and 20, on the final design:

| | simulator | real |
|---|---|---|
| p50, ms | 70 | 62 to 73 |
| p99, ms | 86 | 91 to 136 |
| longest when the leader is destroyed, ms | 980 | 1,215 |
| longest when the busiest other node is | 108 to 172 | 265 |
| longest when the leader's site is cut off | 1,014 | 1,367 |
| the busiest core | 35% | 78 to 80%, measured from outside |
| the highest rate, millions a second | about 1.0 | 1.87 |
| a power cut in the storm, before the [fix](anchors-and-the-restart-rule.md) | no leader in 5 s | a leader after 19 s |

It finds the same failures and the same median. It lacks the host's own work for a virtual machine, and a stall of 40 to 60 ms that real machines had every 2.0 s.
That stall is most of the gap in p99. We suspect the tunnel's upkeep, and have not shown it.
