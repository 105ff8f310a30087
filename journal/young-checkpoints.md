# Young checkpoints

## The problem
A large minority takes both runners of some cell. New ones replay from the latest checkpoint, and in a load of 4 million meters that grew 301 s old. Two lost sites then stopped bills for 53 s.
[Timing alone cannot help](checkpoints-all-at-once.md#on-real-machines): the load changed state as fast as checkpoints wrote it.

## The rule
The keyed work since the latest checkpoint is the *debt*. Each checkpoint that is saved earns one allowance, which has two limits.

- **Bytes,** learnt so that a checkpoint takes 4.3 s from its wave until it is saved. They grow at most fourfold each time. The latest is as old as two in a row take.
- **The slowest cell's work:** 0.8 s, of which a quarter is for the time in which a checkpoint is written. It is 5 s where no minority can take all runners, as on four nodes, or on five with `runners = 3`.
  Runners report that work in steps of 40 ms, from version 7 on. A shard's blobs count at 25 MB a second.

Large batches stop when either is used up, and a checkpoint then begins at once. Small ones have bytes of their own and go on for longer, and always get 4 KiB a second for each member, or 64 at least.
The leader's batches wait in their turns. The shards' are stopped at the gateways by `Tempo.full`, which 0.6.0 obeys too.

| Option | Verdict |
|---|---|
| Stop the load while the checkpoint is over 5 s old | Dropped on paper. It swings, and stops a load for good if checkpoints are slow for another reason |
| Limit the shards by `Tempo.credit` | It would stop lent alarms too |
| Take the work from the runners' running means | Those weigh jobs and not waves, and placement needs them as they are |
| Count a job's time by the clock | A job that gives way would count its waits, and a busy host would throttle every load. Such jobs count processor time |
| A second, quick checkpoint of receipts and alarms | **Not built,** for lack of time |

## What else changed
- **Turns go by what a writer has to write.** They went by the size of its state, so a checkpoint of few changes still took a round trip for each turn. After 2.5 s, or sooner after a slow checkpoint, they double every 0.5 s.
- **Routine renewal is limited by time,** to two blobs of each cell in 20 s. It was two in each checkpoint.
- **An edit stops large keyed batches** from its first checkpoint on, so that the next has little to write.
- **A deduplicator that is behind fetches 6 MB ahead,** and [a blob comes little more than once](bugs/runners-fetched-their-states-six-times.md).
- **For its first 5 s, a runner whose twin goes on replays nothing** while another on its node is waited for.
- **A cell that is 64 MiB behind** refuses only the batches that reach it. All are refused at 256.

None of these was measured by itself.

## Numbers
`two-zones-lost-in-a-load`, which is offered 230,000 updates:

| | The checkpoint's greatest age | The sink's longest wait | Updates taken |
|---|---|---|---|
| before, seeds 0 and 1 | 25 s | 3.0 and 2.9 s | all |
| with the debt, seed 0 | 9.9 s | 1.1 s | 54,000 |
| the same, with `runners = 3` | not taken | 0.8 s | 58,000 |
| with turns that widen sooner after a slow checkpoint, seeds 0 and 1 | 8.1 s | 0.9 and 1.0 s | 56,000 |
| the same through four shards, seed 2 | 8.2 s | 1.1 s | 154,000 |

**So the bound costs that load three quarters of its rate.** Its checkpoints are slow by design, with one turn of 8 kB. Shards take more, likely since their gateways hear of a stop late. A third runner gains 0.3 s there for half as much memory again, and does not cover every minority. Two stay the default.

Real processes ran once each, as debug builds on a machine with four to six times as much work as cores. So these show little.

| | Before | After |
|---|---|---|
| five nodes, 200,000 meters: history, million readings a second | 2.19 | 2.21 |
| its disks after `day`, MB | 1,935 | 2,158 |
| `month_close` | 5.2 s | **16 s,** not traced |
| `corrections` | 48 s | 19 s |
| 40 nodes on 8 cores, 250,000 meters, two zones paused: the checkpoint's age | 25 s | 6 s |
| the bills' longest wait | 2.9 s | **4.2 s,** 3.2 in a second run, and 0.3 without the fault |

**The last row shows no gain, and both miss the 2 s.** The machine's load differed between the runs. In each, some new runner had run no wave after 2.5 s, which was not traced, and the starved host then stretched the replay. It must be run again on a quiet machine.

## Wrong guesses
- **Earlier checkpoints for all traffic.** The first build began each one early enough to be saved within the 10 s. On a link of 2 Mbit/s that wrote more history than a wiped node could refill in time. Only keyed work now calls for that.
- **A node that was called slow** was first put down to waves that went unmeasured for being a checkpoint's. They do, but [the cause was another](bugs/a-twin-from-a-young-checkpoint-made-its-node-slow.md).

## What is left
- Noticing a loss, and fetching and loading a large state, can take 2 s before any replay.
- The limit on work is for one cell. Several new runners on one machine share its cores, and placement does not spread them for that.
- One long wave, such as a month's close or a new price, is not bounded. Nor is the debt while the disks have no room for a checkpoint.
- Plain work earns no limit. Its checkpoints begin at least every 10 s, so the latest is older by the time that one takes.
- A new leader still deals the inherited shares newest first, on one core. A young checkpoint leaves it far fewer.
