# Parts of the graph advance apart

## The problem

During keyed bulk work the storm's alarms waited for seconds, though they share no signal with it. Cells could always lag each
other, since each waits only for its own inputs. Everything around them followed the slowest:

| What | Followed the slowest cell because |
|---|---|
| the pace | waves were as far apart as the slowest cell needed |
| refusals | every write got 429 while any cell was a second behind |
| the leader's queue | it was first come, first served, in waves of up to 16 MB that are saved in order |
| worker threads | a long job kept its thread, and a node has more keyed cells than threads |
| checkpoints | one was abandoned after 1.5 s, and the next gave the same cells more to do |
| health | every node was unready while any output was 2 s old, and a twin that was past a long wave made the other look slow |
| edits | the hold began at once, and everyone waited while the backlog was worked off |

## Options

1. **Cut a long wave into steps, with "unsettled" values between.** It would show states that no wave had. Not built.
2. **Let a slow cell merge waves.** Its values would depend on its speed, or the merging would have to be logged and the
   oracle follow it. Not built.
3. **Only drop the slow cell from the pace.** A reactor that takes 200 ms for each wave with an update would never catch up with waves of 1 ms.
4. **Merge before the log, for each region.** A batch waits at the leader until the slowest cell that it reaches is due. The waves
   between are empty for that cell, and cost it microseconds. The log, the values and replays are as before. Built.

Option 4 cannot help an alarm whose own batches feed the slow cell in every wave. One long wave, such as a repricing, is
excused: small batches go on at their usual rate, and the cell catches up afterwards.

Holding batches at the gateways would also work with shards. But 150 gateways at different distances would feed a slow cell in nearly every wave.
So with shards, gateways only refuse what reaches a cell that is behind.

## Regions

The leader must know what a batch reaches at a million batches a second. A route maps to a set of at most 128 regions, with all cells
downstream, so a batch's reach is a few ORs. While all that waits fits in the wave, questions are not taken apart.

## How much a region may have unfinished

A byte of history costs a keyed cell about a thousandth of what a byte of corrections does, so no limit in bytes is right. The limit
is what the region has lately finished in 300 ms. Our first version began at 512 KiB. In `scenarios/apart/flood.toml` that let in a
burst which was over 2 s late. Large batches now begin at 16 KiB and grow fourfold in each round, and the longest wait is 1.0 s.

## Priorities

The first job of a repricing looks like any other, since its input is one price. So a job that turns out to be long is *passed*: it gets
a low priority, another thread takes its place, and its own ends with it. A thread cannot raise its priority again without a privilege.

Wrong guesses:
- **Any long job of standard kinds may yield.** An alarm's cell that saved its state then competed with twenty keyed cells for a tenth of a core.
  Now only keyed cells yield, and those that are far slower than live writes.
- **Live writes are those that reach no slow cell.** On a busy machine the alarms' own cells became slow, and all priorities ended just when
  they were needed. Slow is now relative: four times the waves of the quickest small batches.
- **Short waves are free.** Their fixed cost took 2.6 of 4 cores, which bulk work had had. Waves are now 4 ms apart while a yielding region is behind.
- **A plain cell that seems slow may yield.** One slow save made an alarm's cell seem so. Its next jobs then queued behind keyed ones, which kept it slow.
  A plain cell now yields only if its own work takes over 25 ms a wave.

Users' kinds keep their priority, since their time-out would come sooner.

## Checkpoints

A checkpoint is still of one wave. One for each cell would not shorten the log that a new leader reads, which goes by the oldest. It now waits for a cell
that is at work. The log behind such a cell stays in memory, so all writes stop at 64 MiB of it.

## Health

We first kept a node ready whenever every cell was at work. A graph whose only cell was in one long wave then counted as serving, though
no output came. Work now excuses late outputs only while some cell of the graph is on time.

## Results

In the simulator (`scenarios/apart`, one seed each), an alarm beside a load at twice its cells' speed and a repricing of seconds, in ms:

| Machines of one core | p99 | longest |
|---|---|---|
| five | 3.5 | 5.0 |
| one | 3.1 | 5.2 |
| five, and a follower is destroyed | 3.5 | 5.0 |
| five, and the leader is destroyed | 293 | 378 |
| five with shards | 9.5 | 15 |
| the same, while a late cell still set the pace however few its waves | 107 | 171 |

Waves of 4 ms beside a backlog raised the first p99 from 1.9 ms.

**The real target of 25 and 250 ms was missed at first.** Five nodes and the bench shared four cores of an overloaded machine, with 40,000 meters and a fifth of the storm.
There was one run each, with outputs checked, before the last wrong guess above was mended, and with saves still on the wave's path.

| Phase | Before: p50, p99 | s | After: p50, p99 | s |
|---|---|---|---|---|
| idle | 6, 29 | | 7, 15 | |
| history | 194, 430 | 3.5 | 19, 149 | 5.3 |
| day | 304, 454 | 1.5 | 19, 175 | 2.2 |
| month's close | 87, 487 | 1.1 | 23, 341 | 1.1 |
| corrections | 1,978, 3,129 | 2.3 | 46, 431 | 3.8 |
| spot prices issued anew | 1,058, 1,523 | 1.4 | 95, 728 | 1.1 |
| supplier's move | 772, 1,019 | 0.6 | 138, 599 | 1.0 |

Mending that guess changed little: in one more run the p99 was 146 ms for history, 423 for corrections and 579 for the spot prices. The next section has its cause.

Bulk work takes about half as long again on such a machine, since the alarms' waves now get their time. The two builds also differ in other work.
Waves of 4 ms took history from 2.6 to 2.8 million readings a second, which is within the noise. `SCHED_IDLE` in place of a niceness of 10 halved the median during history, and left its p99.
In that run the corrections followed the history without a pause, and the alarms' p99 was 2 s.

Seed 468 has a cell that is slow to restore from stripes. Its scenario failed in 14 of 30 seeds before, as all writes were refused meanwhile, and in none after.

## The tail was a shared cell

The storm's cells were at most 30 ms behind while its batches waited for hundreds. They waited at the leader's door. The cut had put the national
price plans into the storm's cells, so the keyed cells were downstream of those. Each of the storm's batches thus counted as reaching the keyed regions, and was
let in at their pace.

The leader could follow batches by signal instead of by cell, but that needs the open graph on every gateway. Instead the cut now gives the cheap plain signals that
keyed ones rest on a cell of their own (`program/plan/cut/tiers.rs`).

Alarms' p50 and p99 in ms, one run each on a machine with no other work. Both builds have saves off the wave's path. They also differ in other work, the cheaper edits among it.

| Phase | A million meters on 32 cores: before | after | longest | 40,000 on four cores: before | after | longest |
|---|---|---|---|---|---|---|
| history | 24, 116 | 11, 33 | 99 | 24, 154 | 16, 61 | 74 |
| month's close | 14, 1,013 | 11, 60 | 101 | 24, 233 | 16, 128 | 138 |
| corrections | 613, 4,641 | 6, 18 | 58 | 51, 254 | 14, 71 | 87 |
| spot prices issued anew | 137, 892 | 6, 13 | 20 | 66, 276 | 13, 33 | 38 |
| supplier's move | 576, 997 | 6, 19 | 28 | 103, 229 | 20, 70 | 73 |

The longest wait now meets its 250 ms in every phase. **The p99 of 25 ms is still missed while readings are loaded:** it is 33 to 86 ms on 32 cores.

Wrong guesses were the hub, the sink's process, and that a repricing's empty waves slowed the pace. The last led to judging standard cells by the quickest of 32 empty waves,
which showed no gain by itself.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

A bulk load or a repricing must not delay alarms. So cells advance independently, and a batch waits only for the cells that it reaches. The leader tracks unfinished work by *region*, which is a cell, or a few in a large
graph (`program/regions.rs`, `control/sequencing/backlogs.rs`).

A region that needs over 4 ms for a wave is *apart*. It does not set the pace of waves, its batches are let in at its own pace, and the waves between are empty for it.
During one long wave of such a region, small batches go on until 64 MiB of log have piled up. The leader does not see a shard's batches. A blob waits until one of its batches is due, and gateways refuse batches for a region that is behind.
Cheap plain signals that keyed ones read, such as prices, get a cell of their own, or else every batch for their cell would reach the keyed cells.

Small batches whose cells are far quicker than the slowest are *live*. While there are live batches, only a few milliseconds of large ones may be unsaved, and long jobs of keyed and slow cells run
at a low priority, unless they have users' kinds. If any job turns out to be long, another thread takes over the jobs that wait behind it (the `node` crate's `workers`).

A checkpoint waits for a busy cell, and delays nobody meanwhile. An edit first lets large batches drain, so that it holds the waves only briefly.

## What is left

- State blobs share appends with live waves, and a keyed job starts at the normal priority.
- A graph whose keyed signals read a costly or a user's plain signal gets no such cell. Nor does one that was cut earlier, until it is cut anew.
- A limit that was learnt on cheap batches lets in too many costly ones, if those follow within 2 s.
- Beside a reactor with a large fixed cost, the limit takes seconds to grow to a heavy load.
- A slow user's kind that declares no cost gets many waves before the second is measured.
- With shards no limit is learnt, so a sudden load gets in for 450 ms.
