# Where the time goes on 150 small machines

## The questions
One machine cannot answer these: 150 nodes would share its cores, and its hosts neither stall nor differ.

1. With 4 million meters beside the storm, how far is each phase from the hardware's limit, and what do the machines do meanwhile?
2. Do [the rules for load](lateness-and-load.md) and [the lazy repair of history](lazy-repair-of-history.md) trigger on real machines, and do they end 0.5.0's cascade?
3. What does it cost to lose the leader's machine and get it back empty, and to replace machines at new addresses?

## The first table: `c703c80d`
One run, with default settings, 4 million meters, 8 days of history, and the storm throughout. Every key and every frame was right. [Scale](../docs/scale.md#150-small-machines) has the machines, and `benchmarks/machines.py` took a sample of each in every second.
From 149 s into `history` on, two machines were replaced at new addresses, and the leader's was destroyed and came back empty. The second replacement was not through until `supplier_move`.

A machine has *finished* once it has done 95% of its computing in the phase. The shares are of all processors' time until 90% had. *Messages* are the node's own thread, its clients' threads, and the kernel with the network's tunnel.

| Phase | Took, s | Limit, s | Half, 90%, all finished | Computing | Messages | Disk | The host | Idle | Alarms' p50, p99, longest, ms | The idle ones wait for | The last are last by |
|---|---|---|---|---|---|---|---|---|---|---|---|
| only the storm | | | | 0% | 22% | 3% | 2% | 72% | 438, 600, 708; the limit is 63 | round trips: two saves, then 18 deduplicators | |
| `setup`, 12 million mappings | 15 | 0.3 | 11, 11, 14 | 12% | 33% | 4% | 7% | 44% | 678, 1,348, 2,552 | batches that primaries shed | a slower machine |
| `history`, 3.1 billion readings | 398 | 9, or 58 through the one client | 368, 373, 392 | 4% | 33% | 6% | 5% | 52% | 642, 2,847, 7,242 | two regrouping cells | a fault: a new twin of one of those replays |
| `day`, 388 million | 80 | 1.2, or 7 | 73, 76, 77 | 4% | 37% | 6% | 6% | 47% | 674, 1,269, 2,972 | the same | no tail |
| `singles`, 16 million | 34 | 0.4, or 2 | 31, 32, 34 | 5% | 37% | 6% | 6% | 46% | 718, 1,503, 3,322 | the same | no tail |
| `month_close`, an edit | 117 | 5 | 108, 116, 117 | 2% | 35% | 6% | 6% | 50% | 595, 8,188, 9,142 | checkpoints, which take turns. The edit was refused once | no tail |
| `corrections`, 7.7 million | 61 | 0.9 | 52, 54, 59 | 13% | 36% | 6% | 7% | 38% | 663, 6,054, 6,480 | the slowest keyed cell of each wave | more work, and hosts that take up to 29% |
| `spot_reissue`, 1.7 billion priced anew | 9.7 | 0.2 | 3, 8, 10 | 10% | 33% | 6% | 6% | 44% | 599, 906, 1,070 | the same | hosts that take 26 to 28% |
| `supplier_move`, 500,000 | 10.5 | 0.2 | 9, 9, 10 | 14% | 28% | 5% | 6% | 48% | 489, 807, 925 | the same | the same |

| One request at a time, in ms | p50 | p99 | Limit |
|---|---|---|---|
| a correction of any age, from the write to the sink | 350 | 554 | 63 |
| a change of a mapping | 365 | 482 | 63 |
| a meter's last 30 days | 197 | 243 | 31, a save |

**The limits** are counted, from these measurements of 12 idle machines: a core sends or receives 136 MiB a second, which is 7 ns a byte, and a disk writes 250 MB a second.

- A reading of a series has 2.7 bytes. It must travel 8 times: to a gateway, to a primary, as 4 bytes of fragments for each of its own, and to two twins. With both ends and its stripe that is 340 ns. Decoding, coding and two copies of the best model of the engine add 85.
  So 150 cores could take 350 million a second. The one client's link carries 53 million. The disks would need an eighth of the cores' time.
- A single reading or a mapping is counted with 16 bytes and 0.66 µs to decode, so 2.5 µs. A correction is counted with 16 µs, since it reads a page, and a repriced reading with 2 ns on each twin. Each phase also gets 0.1 s for a save.
- An edit needs about three checkpoints, of 1.4 s each if all machines write at once.

The time of an idle processor has no label, so what it waits for comes from the refusals and from the leader's `wave_late` lines.

### What it shows
- **Bulk is 40 to 90 times from the limit, and the engine is not the cause.** The median machine computed for 13 s of `history`'s 398. The runners of the two cells that add up feeders and suppliers computed for 112 to 135 s, beside messages that took as long, and gateways refused four batches in five for them.
  Their twins on slower hosts took 100 ms for each wave of 50, and fell 1,000 waves behind.
- **Messages cost eight times as much as computing.** The storm alone takes a quarter of all cores. Each node synced 113 times a second. In `history` the nodes sent 218 GB and logged 111, and the devices wrote 276.
- **A checkpoint takes 30 to 40 s,** and all else waits for those: the edit, and each step of a replacement. The leader is 85 to 95% busy during one, and 45% between.
- **The cascade is gone.** The allowance for load rose to 500 ms after each fault, and ebbed. There were 4 wrong verdicts in 19 minutes, where 0.5.0 had 76 in 150 s on other machines.

| Fault, during `history` | The alarms' longest wait | |
|---|---|---|
| none, for 148 s | 1.9 s | |
| a machine is replaced at a new address | 1.9 and 2.8 s | The dead members left after 169 and 383 s. The newcomers got only what was not covered |
| the leader's machine is destroyed | 7.2 s, and 9 s with waits over 2 s | The first wave was saved after 711 ms, and its outputs came after 2,236. The new leader stalled for 473 ms and was deposed |
| it is back, empty | 3.0 s | 0.5.0 had 64 s |

`can_lose` was 0 for 102 s in all, in six spells after the leader's machine was back. [The lazy repair](lazy-repair-of-history.md#on-150-machines) has the cause.

## After the express lane, slots and the live nodes
**The questions:** what do those gain on real machines, and what is the limit then? Do alarms need nodes of their own?
