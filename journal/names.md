# Names for keys

## The problem

A meter could not go by its real id. `--hash-keys` was one-way: a new user could name the top consumers only by one dry run for each meter, could not map a meter to "F-12", and ended up numbering everything by hand.

## Where a name lives

| Option | Why not |
|---|---|
| A dictionary in the log, which hands out numbers | The leader would hold millions of names, before it could route any batch. |
| The hash alone | A collision mixes two meters' readings, and could be noticed only after the acknowledgement. |
| The name in each update | Every batch, page and frame would change its format, and carry 20 bytes for each reading. |
| **The key is the hash, and the name is saved first** | Chosen. |

A source of type `name` is an ordinary keyed source that ignores a key's second value. That is three lines in the engine. Parts, checkpoints, moves, backups and replay needed no change, and the core knows nothing of names.

A node reads the keys, writes the names that are missing, and reads again. Only a name that a read has shown is used. So two nodes that race need no lock, since the log decides. A node that dies in between leaves a name without readings, which harms nothing.
The first read costs a round trip. Without it, a request with one taken name would save its other names, and a restarted node would log all names again.

- **A batch is packed before its names are saved,** so a refused batch leaves no name. A resent batch that no longer fits still gets its receipt, since its keys are hashes, and a misfit's digests include the keys of its texts.
- **The type is not in the registry.** That would change every program's code ids, and break one that has its own type called `name`. Such a program keeps its type.
- **One rule says what a number is.** `import` read `7.0` and `10 234 567` as numbers, and the connectors read `0004e301` as a name. The shared rule agrees with both, so a meter has one key everywhere.
- **An answer is printed twice.** The first pass collects the keys that it meets, so no route describes its shape a second time. An answer without names is printed once.
- **The cache forgets an eighth of its keys by their remainders.** Meters report in turn, so the oldest entry is the next to be used. It holds 900,000 names for each key space. Beyond that, a write costs one more read.

## Wrong guesses

- **The cache noted every key that it found without a name,** so that a stream of numbered keys would not ask in each frame. But a subscription that asked for a name before its first write then printed a number for 10 s. Only a stream's own lookups note that now: a key that has been in a frame was used without a name.
- **A connector cannot set aside the name that a refusal names.** If both rivals are in one batch, the client blames the second, which may be the saved one. The connector now offers each rival alone.
- **One lookup for each frame** would let a sink fall ever further behind while the cache is cold. Subscriptions look up 32 frames at a time, and `watch` and the connectors all that wait. This was reasoned, and not measured.

## Costs

Three nodes and the client shared three cores of a busy machine. `benchmarks/files.py PROGRAM singles --meters 1000000` has one reading for each meter, which is the worst case. The three columns were run in turn, three times.

| A million meters | Numbers | Names, by key | Names, by part |
|---|---|---|---|
| first import, s | 3.4, 4.3, 4.1 | 9.9, 11.5, 9.8 | 7.4, 8.2, 8.3 |
| the nodes' processor time for that, s | 5.5, 7.7, 7.6 | 17.4, 19.7, 16.3 | 12.7, 14.1, 13.8 |
| the same import again, s | 0.9, 1.6, 1.3 | 4.6, 4.2, 3.6 | 4.4, 3.6, 4.1 |
| `read` of all, s | 0.2, 0.3, 0.3 | 4.0, 4.5, 3.1 | 2.7, 2.6, 2.8 |

At first, a request's 1,000 names were neighbours by key, and so touched every part. Sorting them by part gave the gain in the import. The read's gain is of that together with dropping two trees of a million entries, and the two were not timed apart.
What is left is flat, and mostly misses of the processor's cache in maps of a million entries.

A day of quarter hours for 100,000 meters took 5.2 s with numbers and 5.4 s with names. In order of time it took 8.4 and 11.2 s. Those are single runs.

One HTTP write, as the median of 200, in three runs:

| ms | Numbers | Known names | New names |
|---|---|---|---|
| 1 update | 1.4, 1.1, 1.8 | 1.5, 1.2, 1.7 | 6.8, 5.1, 8.3 |
| 1,000 updates | 7.6, 6.8, 8.1 | 7.8, 6.6, 7.9 | 21, 18, 23 |

## What is left

- A read of all keys looks its names up 1,000 at a time. Scanning the source of names beside it would be quicker.
- A checkpoint holds each name twice, as the key's value and as its last undated update.
- `replay` and `explain` of a file print numbers, though the file has the names.
- The simulator's writers race to write names, and the oracle judges which stands. With the oracle turned to expect the last name, six of six such seeds failed. The node's read, write and read are tested only on real processes.
