# Overload without elections

## The problem
Offered twice what they carry, five nodes held three or four elections a minute, and once served nothing for 14 s. We suspected stalls of the disk. A log of
each long turn, and a build that slept to imitate disks of 90 MB/s, showed three other causes. Each was a limit in bytes that was right for one speed only.

- **Long turns.** With 16 MB in a wave the leader's turns took 100 ms and more. It reads 4 MB from a peer in a turn, so a follower's report waited behind 32 MB of
  its batches until the follower counted as down. See [sixty million](sixty-million.md#off-the-leaders-thread).
- **A queue at the disks.** 64 MB unsaved is 350 ms on such disks. A node that is 450 ms behind is not counted on, so the leader stopped halving its blocks. That
  doubled the writes, and it then resigned for having saved nothing.
- **Gateways that were all or nothing.** They took 32 MB, refused everything once that had waited 300 ms, and so made the writers halve their rate again and again, until the pipe ran dry.

## Options
80 million offered to disks of 90 MB/s, which carry about 35. Runs of 12 s on a busy machine, so only large differences count.

| | Served, millions a second | p99, ms |
|---|---|---|
| waves of 4 MB and gateways of 16 MB | 14 to 35, swinging | 2,736 (with an election), 626, 1,592, 1,884 |
| the leader keeps unsaved only what it saved in the last 100 ms | 18 to 30 | 1,416 |
| **and gateways keep unanswered only what was answered in the last 200 ms** | 28 to 38 | 267, 278 |

The second row was no gain: the queue only moved to the leader's desk. Both limits come from one fading count (`admission::Window`). Each has a floor of some
megabytes, so that a sudden load is not refused. With them came three smaller changes. Bulky blocks stay halved while one node of five is out. A piece that is sent
again while it waits for the disk is written once. And a wave's size follows the reactors' time, not the gap between waves, which slow disks had stretched until one wave took them a second.

## What it costs
On a quiet machine with a fast disk, alternately, `4751d15` against `dd93eb8`. Outputs were not checked.

| | Fixed limits | Windows |
|---|---|---|
| 160 million offered: served in steady seconds | 76 to 83 million | 61 to 77 million |
| p99, ms | 349, 353, 425 | 229, 213, 244 |
| 60 million for 8 s: p99, ms | 118, 313, 121 | 95, 112, 83 |
| 429s in those runs, of 9.6 million batches | none | 5,118, 3,294, none |
| a node stopped at 60 million: longest wait, ms | 1,303, 364, 341 | 318, 356, 338 |

So the peak is about 7% lower, and a sudden load may meet a few refusals.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

Every place where writes wait follows one rule: it takes in only as much as has lately got through it (`ingest/admission.rs`).

| Place | Its limit |
|---|---|
| a wave | what is saved in 25 ms |
| the leader's unsaved blocks | what it saved in 100 ms and two round trips |
| a gateway's unanswered batches | what was answered in 200 ms |
| a cell's unfinished work | what it has lately done in 300 ms, and nothing new while it is a second behind |
| the unfinished keys of a costly source | at first 300 ms by the declared costs, and then what was lately done in that time (`ingest/inflows.rs`) |
| a shard's links | a queue of 300 ms. A gateway sends a shard less once an answer was a second late, or while its link has such a queue (`ingest/valve.rs`) |

A source is *costly* if a keyed reactor behind it is of a user's kind or declares a microsecond, or if very many keys read it (`program/inflows.rs`). With shards, each primary keeps those limits.

## What is left
In the simulator, disks of 16 MB/s under twice their load cost no election in six seeds (`cases/disks-overloaded`), and cost 14 before. At 8 MB/s the floors are
too high, and one seed in six still has elections. While a node of five is out, a second slow one holds up bulky waves until it counts as quiet.
