# Saving keys

## The problem
With a million meters, two minutes of scattered corrections took the folders from 10 to 25 GB. We guessed that small seals merged whole pages of readings again.

**That guess was wrong.** With 400,000 meters, 768,000 corrections added 2,460 MB to the log, 3.2 KB each, while the stripes stood still and the runners' pages grew by 60 MB. It was the checkpoints.
A map of keys was saved in pages of 256 rows, so a change of one key in a hundred left few pages clean, and each checkpoint wrote nearly all of the maps that it touched.
And one was always due, since a backlog keeps its cells at work all the time. The history then kept them all, up to its 8 GiB a node. Five nodes on one disk may thus take 40 GB.

## Options
| option | why it lost |
|---|---|
| smaller pages | At 16 rows a page's name and hash cost as much as its rows |
| a log that each write appends to, as tables have | A load changes a key many times between two checkpoints, and would encode it each time, in a dozen maps |
| encode all, and compare with the last save | It writes least, but four million meters would cost seconds of processor time in every checkpoint |
| **layers that only checkpoints close** | Built |

The first three were dropped on paper.

## What was built
- **Layers** (`keys/layers.rs`). A map notes the keys that are opened for a change, and a checkpoint adds their rows as a layer. Eight of like size are joined, and all rows are written again once the layers have as many.
  The bytes now depend on when checkpoints were, as a cell's packs always did. Any other save, such as a query's, writes all rows and leaves no trace.
  The price is a rule: no cache may decide which rows are opened, or twins would differ.
- **A row leaves out the start and the end that it shares with the one before,** which are mostly times. With 400,000 meters the hot state fell from 727 to 649 bytes a meter, dead rows included.
- **The open log's tail is saved in pieces of 1 KiB.** It lay in each part's root, which came to 10 KB and was written whenever one of its keys was.
- **Work of regions that advance apart calls for at most 2 MB of checkpoints a second,** where it was 50. A large load then gets one every 10 s, or less often if each takes long: 25 s at the wide size. Small states, and the cells of alarms, keep their 250 ms.
  The price: if both runners of a cell are lost during such a load, it replays that long.

## What each gained
Five nodes with 200,000 meters for two days, on ten cores, with their folders in memory and every key checked. `6247452c` and `fb70f9c0` ran in turn, three times each. These are the MB that a phase added to all logs.

| | before | after |
|---|---|---|
| history, day and singles | 941 to 1,007 | 631 to 640 |
| the month's close | 459 to 506 | 482 to 488 |
| corrections | 508 to 530 | 117 to 131 |
| the hot state at the end | 143 to 152 | 135 to 137 |

Processor time was the same within the noise, and a twentieth less for corrections. Only the older build had link-time optimisation.

**The layers alone were not enough.** With 400,000 meters they took the corrections from 105 to 44 MB a second, in one run each. But smaller checkpoints came more often. Other work stretched that run from 23 to 109 s,
so it wrote twice as much in all, and its history wrote a fifth more. That led to the last two changes, which were not measured apart.

At the wide size, a checkpoint among corrections now writes 100 to 230 MB of 2,500.

**The pieces first went by the size of chunks that their thread had last used,** and a job that only encodes ahead had not set it. Twins then saved different bytes in seed 887. Only tests use another size than the default. Each save now sets it.

## Stripes that go whole
On the slice a third of the stripes' bytes were dead. Writers of unlike pace leave a day with the keys of the faster ones, which is sealed, and merged when the rest comes.
Those pages shared stripes with finished days, and a stripe is packed anew only when half of it is dead.

Packing anew sooner would write seven bytes to free one. Keeping such days in blobs would renew them again and again. So a save now calls a run *lasting* if it has over three quarters of the fullest day's readings,
and the others get stripes of their own. At the deep size, with two writers, the stripes then took 4.4 bytes a reading, which is 2.5 times the live pages. We did not run the deep size without it, nor the slice with it.

## What is left
- **A byte that changes is still written up to ten times,** by the rules: the packs may double it, the renewal that it is owed doubles it, and five nodes code it 2.5 times.
- **A reading is written three or four times before it rests:** in its batch, in the open log, in a blob while its day is open, and in a stripe. A checkpoint catches the middle two only if a day takes longer to load than 10 s.
  So the deep size writes 18 to 21 bytes a reading in all, and the wide one's history 16 to the log alone. Leaving the open log out of checkpoints would need the batches to be kept until their day is sealed.
- **A dial's first days write most.** Each new record of its pace is a mark in a table: 8 bytes a reading in the first two days.
- **The floor lags in a load.** A checkpoint renews at most 2 MiB of a cell, so at the wide size the mappings held the floor for three minutes, and the log reached 27 GB with `history_s=40`.
  The nodes then asked for renewal, and it fell to 15 GB. Renewing in step would cost every load a quarter more writes, and gain nothing with the default history.
