# Cheap checkpoints

## The problem
A replay is only short if checkpoints are frequent, and bulk then comes in as fast as they save it. Each byte that they write is coded four times and sent to all nodes.
In the load of history, a checkpoint wrote more for each reading the more often it came: see the first table.

The bench `national` with `SAVES` showed where it went, with 260,000 meters, eight days and five checkpoints in a round of all meters. A meter's day of 96 readings had 850 bytes written:

- **Open days, again and again.** A row was saved whole with each series that lengthened it, when its day was sealed, and when its map's layers were joined.
- **Keys.** Each of seven maps wrote a key of eight bytes for about five that had changed.
- **Joined layers.** All rows were written again once the layers above had as many, although a load that comes round to every key had by then replaced them all.
- **Marks.** A dial's few marks lay in one table for the part, and each new one had pages merged.

## What was built
The first four belong to version 7. The others change no saved byte of a state.

- **Logs of open days** (`storage/store/day_logs.rs`). A stretch knows how much of it is logged, and a checkpoint appends the rest, bit-packed. A log goes whole when its day is sealed. A correction cuts its key's day, which is logged again. The write path does nothing new.
- **Ranked layers** (`storage/ranks.rs`). A map saves a roll of its keys once, and rows name a rank. Each key's home is known, so a layer goes once it is dead, and the emptiest are written again only when the layers have two rows for each key.
- **Marks by key** (`tracks/walk/marks.rs`). A key's marks are one short row. Only a key with over 400 bytes of them goes by the table.
- **A part's large chunks no longer pay for rewriting packs.** That rule is for tables, whose small pages die in merges. In a load it let each byte of readings move another.
- **The newest sealed day goes straight into a stripe.** It used to wait in a blob until the next day was sealed.
- **Sparse blobs are written again only once a third of all a state's blobs is dead.** In a load, their rest is about to die too.
- **From 64 nodes up a blob has 2 MiB.** Its packets cost more than its bytes there. Two of 1 MiB could be under way before, and now one can.

## What it gains
One engine, so without the last four changes. The hashes of all outputs are equal. Bytes repeat exactly, so each figure is one run.

| Bytes for a reading of history, beside 1.4 in pages; 65,000 meters, 8 days | Before | After |
|---|---|---|
| one checkpoint in a round of all meters | 4.2 | 2.2 |
| five | 7.5 | 2.8 |
| sixteen | 12.2 | 3.8 |

| The same with 260,000 meters and five in a round | Before | After |
|---|---|---|
| history | 7.5 | 2.7 |
| a series of 24 | 19.9 | 4.6 |
| a single reading | 355 | 83 |
| a correction | 176 | 95 |
| for a meter in all steps: `dial`, which has the logs and the marks | 6,959 | 2,194 |
| `used`, `bill` and `invoice`, which have only ranked layers | 2,523 | 827 |
| a meter's hot state at the end, with each signal's roll counted | 544 | 502 |

The logs and the marks were not measured apart.

## Dropped on paper
| Option | Why |
|---|---|
| A row as its difference from its own last version | A sum's rise takes three bytes, and the sum four. It needs the old row, from a second copy or from reading all layers |
| A log that each write appends to | It slows the wave, and holds each single reading with its key |
| A map of its own for each open day | A row is still written whole for each reading, and the write path has a second lookup |
| A log for each day, and not for each eighth | Late readings of 430 days would put as many into every root |
| The head in the same blob as the rows | A twin that takes over the writing fetches the head's blobs, and would then fetch megabytes |
| Compressing the layers | What is left is mostly a number's own bytes |

## What is left
- A reading is written twice: in its day's log, and in its page. The first could go only if the batches were kept until their day is sealed.
- A sum is saved twice, as a reactor's value and in its account.
- A source's root lists all its pages. By count that is 40 kB for a part with 430 days, in each checkpoint that touches it.
- A restore fetches whole blobs, with what is dead in them.
