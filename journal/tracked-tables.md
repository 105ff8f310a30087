# Tracked tables, or content-defined chunks

## The problem
Every checkpoint serialized all state. At 1 GB of keys the release wrote 80 MB/s whatever had changed, held 13 to 21 times its state in memory,
and stalled for 15 s. Two shapes matter, and they pull in opposite ways:

- **Many keys:** 200 million, of which a random 120,000 change between two checkpoints.
- **Many small series:** 200,000 meters with 3,360 readings each, of which every one grows at its end.

## The two options
**Content-defined chunks** leave authors alone: serialize as before, cut the bytes with FastCDC, and store the pieces that are new.
**Tracked tables** give authors a type whose form in memory is the stored form. Both are in `crates/sim/benches/state.rs`; the first is its
`cdc-` cases, with `BTreeMap`s, postcard and pieces of 4 KB. The blob store also cuts large plain states by content, so that option lives on for them.

One engine on one core takes 60,000 updates a second and is saved every 2 s. "Written" is against 24 bytes for each update, before erasure coding.
The machine had a load of 50 to 190 on 32 cores throughout, so **trust the bytes, and the times only as ratios**.

| | bytes a row, saved | resident | save | restore | written |
|---|---|---|---|---|---|
| 2M keys, by content | 19.0 | 129 | 388 ms | 643 ms | 13.2× |
| 2M keys, tables | 16.5 | 39 | 32 ms | 65 ms | 6.8× |
| 20M keys, tables | 16.5 | 20.4 | 25 ms | 40 ms | 6.9× |
| 200M keys, tables | 15.2 | 17.7 | 40 ms | 191 ms | 7.5× |
| 2,000 meters, by content | 10.0 | 88 | 1,861 ms | 2,396 ms | 5.2× |
| 2,000 meters, tables | 3.1 | 10.1 | 28 ms | 290 ms | 0.5× |
| 20,000 meters, tables | 2.5 | 6.3 | 261 ms | 2,453 ms | 1.8× |
| 200,000 meters, tables | 2.2 | 5.2 | 936 ms | 9,687 ms | 9.5× |
| 2,000 meters as keys of one source, tables | 7.0 | 14.5 | 0.7 ms | 3 ms | 3.1× |

The keys and their values are 41 random bits each, in 2,000 sources, so 11 bytes of a row cannot be compressed. "Resident" for content includes two
serialized copies. By content, 2M keys are already all written at each save (38 MB), since each piece holds 200 rows; and a save takes time in
proportion to the state, so it was not run at larger sizes. Tables win on everything but the time of a write: 2.3 µs against 5 to 6 µs for a random key, and 7 µs at 200M.

A save of meters costs about 8 µs for each signal that changed, and levels off when all 120,000 updates hit different ones. Its profile is flat:
some 30 cache misses for each signal. A cluster cuts those meters into a dozen cells of 128 MB or more, each of which then pauses for tens of
milliseconds at a checkpoint. That is the known weak point. Meters that are keys of few sources do not have it.

## Inside a table
I weighed three structures.

| | for | against |
|---|---|---|
| Leaves with deltas in memory, and a journal | two searches for a read; least written | a restore must replay the journal, a quarter of all rows; the deltas are not compact |
| Size-tiered runs | each row is written once for each level | 15 to 25 runs to search, and up to four times the space |
| **Levelled runs** | a restore reads only headers; merges are one page at a time; a third more space at most, and [now a sixth](owned-room.md#rewritten-keys) | each row is written about 12 times |

Only the last was built. On 100,000 random keys with a save every 100 writes, a ratio between levels of 2, 4 and 8 wrote 77, 84 and 110 bytes for each write,
and held 10.3, 7.9 and 6.9 bytes a row. Four it is.

**My first version wrote 347.** A level's cursor goes round, so just behind it the level is nearly empty and just ahead of it fullest. Rows that arrived behind the
cursor were merged into the page ahead, and that page then spanned 85 pages of the level below with a few rows in each. No page may span the cursor now.

**A separate type for series** looked simpler, with late values rewriting their page. But an import meter by meter makes every value late. So rows beyond the last
key go straight to the bottom level, and removing the least key only moves a page's start. A series in order then has one level and no tombstones, and one
structure serves both. Joining its last pages by eights, not fours, left a short series in over 20 chunks, and was taken back.

**Rows** hold each half of a key as strides from the least, and of a value's postcard only the bytes that differ within the page. That needs no schema, reads in
place, and makes regular times free. The price is that keys are numbers.

**Identical series merge in the same wave.** 200,000 bills hold the same prices. So the size at which a series stores its newest rows is drawn from its
last chunk's hash and the reactor's wiring. Both are the same for twins.

## Packs
200,000 meters have as many roots and over a million chunks of some hundred bytes. Cutting the list of roots by content fails, as each piece holds dozens
of meters and one has always changed. So a cell appends the changed roots and the new small chunks to logs of *packs*, and rewrites packs that are half dead.
The store sees 1,408 chunks. A pack shares its items' bytes, so it costs no second copy. The layout now depends on which waves were checkpoints. Those
are in the log, so both twins save at each, and they no longer take turns.

The simulator found one fault in it: a save that failed for a reactor left a chunk queued, which the next save dropped before it was packed.

## What it costs
Timing one build after the other told nothing on so busy a machine. Two builds at once on the same core share its fate, and gave steady ratios in three rounds.
The later build also has other changes of that hour, such as the note of each signal's last change.

| `engine` benchmark | time, against before |
|---|---|
| Halvard, 20 million updates a second, waves of 10 ms | 1.02 to 1.05 |
| the same, waves of 1 ms | 1.04 to 1.09 |
| Halvard, 300,000 a second | 1.06 to 1.09 |
| 300 windows that each get an entry in every wave | 2.3 to 2.6 |

Tables are under 2% of Halvard's profile. A window used to append a few bytes to a buffer; now each entry is encoded again about four times as its pages
are joined. Packing a window's entries into blocks, one to a row, would win that back, but would make the root of a slow window several times larger. It was not built.
With `step_ms` a window keeps one sum for each step, which is the only way to keep fewer entries: the contract's exact expiry needs one for each wave's time.

With 300 keys on every source, some simulated seeds took a minute. I first suspected the tiny chunks, but the seed was as slow without them. A bill whose *price*
had 300 keys and had overflowed walked that whole run of errors for each amount. It now walks it once. Pricing still visits each key of the price.

## Keyed outputs
A `Value` that holds a whole table would have touched every place that encodes, compares or keeps values. Instead the signal's value is its last *change*, as JSON,
and the runner keeps the table. Frames, twins' comparisons, output hashes and replays needed nothing. I expected that only snapshots and the hub's cut would know of
keys, and the simulator showed two more places at once: a snapshot over several cells is brought to one wave with later frames, which must be applied and not
taken in its place; and a past snapshot must be cut in the graph of its own wave. The price is that other reactors cannot read a keyed output.

## Left undone
- A reactor over thousands of inputs with something for each, such as a wide `register`, has one large root. Only the store's cutting by content helps it.
- `fresh_sum` and its kin rebuild an index of all their meters when they are restored.
- Tables have no Bloom filters, so a new random key is searched for in every level. That is half the time of filling one.
