# One budget for readers, and weighing edits

## The problem
Each way of reading had a limit of its own, by count or by a fixed size, and none asked what the node had left. Sixteen plots of one feeder replayed all meters sixteen times, and took a node of 1.5 GB to 4.6.
A scan held a page of every cell, which on many cells is a whole signal, and fetched the next signal beside it. A snapshot for a sink or for `Read` was put together and copied with no limit at all.

## Options
| | outcome |
|---|---|
| a fixed share of the node's limit | too much for a node that is full of cells, and too little for one that has none |
| what is measured to be free | a reservation then counts twice once it is allocated, and two replays would starve the live sinks |
| **what is free, plus what readers have allocated** | chosen. A wrong estimate also corrects itself with the next measure |

The budget is at most three quarters of the limit, and never under 32 MiB or a 24th, so that an exhausted node still serves small reads. Work may take seven eighths of it, and the rest is left for frames.

- A replay weighs the heads of its states, reserves, and only then fetches. It waits for 10 s, and then gets 429. One that could never fit gets 400, or goes cell by cell if it is a sink's.
  The reservation lies in the playback, so it lasts until the job of a reader who has left ends.
- A scan reserves its pages, and asks only 16 cells at a time for a further one.
- A snapshot reserves three copies of its parts as they come.
- Frames and answers that wait for their readers are held in the same budget.

When a reader finds no room, the allocator gives back what it keeps, so that the next measure is true.

**What a replay takes** has no one factor. The first try reserved eight times the saved size, since 26 MB of keys had once taken 160. But the plots' meters are saved in 35 bytes and take 700, so the node still went to 2.3 GB.
Now a replay that runs beside others reserves 34 times. One that is alone needs only its likely size, which is 350 bytes for each expected key of each signal, kept between 6 and 32 times what it loads.

## Edits
The lasting state of an edit follows from how many keys and readings lie behind its reactors. The leader knows only saved sizes, and a reading takes from half a byte to 16. So from version 7 on the cells count, in a transfer of the hold, and only for edits that may be heavy: a group that comes to store each amount or quarter hour, or new reactors that expect over 500,000 keys.
The bytes for each are set below what was measured, since no edit that fits may be refused. A plain sum of 1.44 million amounts took 1.5 GB, and is weighed at 0.86.

## What it leaves
- A snapshot for a sink is still whole on its node before it is sent in parts. One that cannot fit is refused.
- A replay in a graph without keys, or of one cell, is never refused for its size. It only waits until it is alone.
- The copies that runners keep for a scan or a snapshot are not counted, and nor is what a replay adds to its states by the waves that it runs.
- An edit is not weighed under version 6, nor by what later readings will add, nor by the amounts that a `window` keeps.
