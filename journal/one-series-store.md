# One series store

## The problem
A source kept its readings in a table by key and then time, and a register and a bill each kept them again. With the key first, every round of
readings wrote into every page. A review measured 162 new bytes for each reading, and no chunk ever became cold. The new store has to serve a part of
16,000 keys over 430 days, a million sources of one to five keys, and one key at thousands of readings a second.

## The layout
A store has a head for each key, a [log of open readings](the-cost-of-a-key.md), and buckets of whole days. A bucket is a stack of sorted runs. A run is merged once those above it
are as large, and the whole bucket when the writing moves on. So a correction is a small run on a sealed day. A merge of over 32,768 readings goes in steps.
A page fits a line to each column of up to 128 readings of one key, and packs the distances from it. Only writes change any of this, so twins save equal bytes.

These were dropped on paper, and never built:

- **A day for every store.** A monthly meter would have a chunk for each reading. So a bucket takes further days until it has 256 to 4,096 readings.
- **Expiry by whole buckets alone.** `remember` is a count for each key, so a silent key holds its buckets, and a fast key never leaves today's. Buckets are dropped unread where that works, and rewritten in turn once over half of all is dead.
- **Deltas between neighbours.** They save a bit or two, but each lookup would add up a segment.

## A day against a week
`crates/graph/src/storage/store/timing_tests.rs` has all three layouts. Dials rise by about 400, with log-normal noise and sizes. The first two loads have 1,000 days, keep 4,000 readings
and are saved daily. The others have 16,000 scattered keys and 14 days. "Quarter by quarter" is saved ten times a round, as in the review, and the rest every 24 rounds' worth.
Bytes and times are for each reading, and "written" is the root and the new chunks of every save. Times are the range of three runs, at a load of 20 to 50 on 32 cores, so **trust the bytes, and the times only as ratios**.

| load | layout | stored | written | ns to write | ns to read | longest 1,600 writes, ms | chunks |
|---|---|---|---|---|---|---|---|
| 1 key | format 3 | 4.16 | 10.2 | 260–574 | 82–90 |  | 7 |
| 1 key | day | 2.17 | 9.8 | 1,983–3,551 | 60–74 |  | 6 |
| 1 key | week | 2.26 | 9.5 | 1,910–2,166 | 63–78 |  | 7 |
| 5 keys | format 3 | 3.77 | 10.2 | 266–284 | 79–88 |  | 51 |
| 5 keys | day | 1.93 | 6.5 | 1,746–2,189 | 50–74 |  | 7 |
| 5 keys | week | 2.17 | 7.4 | 1,691–2,383 | 48–78 |  | 7 |
| quarter by quarter | format 3 | 12.97 | 287.2 | 2,765–2,848 | 353–397 | 17–21 | 3,830 |
| quarter by quarter | day | 1.83 | 122.2 | 2,691–2,903 | 54–65 | 22–30 | 1,336 |
| quarter by quarter | week | 1.84 | 124.0 | 3,163–4,939 | 59–93 | 120–195 | 1,333 |
| series of 24 | format 3 | 12.98 | 73.5 | 1,201–1,873 | 274–566 | 13–28 | 3,825 |
| series of 24 | day | 1.80 | 5.8 | 1,305–1,616 | 81–83 | 24–29 | 1,326 |
| series of 24 | week | 1.80 | 7.5 | 1,628–1,800 | 68–92 | 96–151 | 1,326 |
| meter by meter | format 3 | 13.06 | 76.2 | 1,149–1,897 | 458–1,069 | 20–43 | 3,688 |
| meter by meter | day | 1.79 | 6.5 | 1,105–1,998 | 107–140 | 74–129 | 1,344 |
| meter by meter | week | 1.78 | 6.9 | 1,312–1,611 | 76–268 | 36–55 | 1,341 |
| newest day first | format 3 | 12.98 | 74.3 | 3,270–5,664 | 339–424 | 24–116 | 3,804 |
| newest day first | day | 1.80 | 5.5 | 3,152–5,663 | 60–159 | 31–64 | 1,341 |
| newest day first | week | 1.79 | 8.4 | 4,324–5,617 | 59–84 | 156–212 | 1,328 |

**The day stays.** Both store the same. The day writes less under every load of many keys, and has the shorter pauses except meter by meter. The week is `KeyedStore<7>`.

Format 3 writes 287 bytes here and not 162. These keys are scattered over 64 bits, and its heads and root are counted too.

## What it costs
One engine with 40,000 `sum_by_key` sources and no reactor, by rule sets 3 and 4 in turn, three runs each, at a load near 55:

| updates | ns by 3 | ns by 4 | resident bytes a source | saved bytes a source |
|---|---|---|---|---|
| undated | 37–51 | 36–51 | | 30, now 31 |
| 200 readings of one key | 392–534 | 991–1,392 | 1,811, now 1,771 | 566, now 587 |
| 40 readings of five keys | 409–476 | 1,126–1,502 | 8,116, now 2,372 | 451, now 593 |

- **A reading of a small source takes about three times as long as before,** and the store alone six to eight times once each reading makes one expire, which opens a page. Expiring a few dozen at once should take most of that away, but makes `remember` inexact.
- **A wrong guess:** time first would bring the review's load to about 32 bytes. It is 122. With 1,600 readings between two saves, the root and the table of heads are probably most of that; they were not measured apart.
- The root has an entry for each page, so it grows with the days. [Pages on disk](pages-on-disk.md) took the bounds out of it.
- Readers get one reading at a time, at 50 ns or more. Pricing a reading anew in a nanosecond needs a reader that hands over whole segments.

## Columns
The figures above are of a store that took, merged and gave one reading at a time. It now deals in *stretches*: one key's regular ints, with all other fields alike.
A keyed source judges a whole series at once if it is the key's newest, fills a gap, or is known already. Anything else goes reading by reading, by the same rules as before.
A dial is *steady* while each rise is within its pace, and then its rises are a subtraction for each reading. A property test holds the two ways equal.

- **A wrong guess:** that history comes in order. The first version had columns only for the newest readings. The national check shuffles its days, and loaded 7.7 million readings in 54 s on a busy machine.
  Series that fill a gap now go by columns too. That gain was not measured apart, since the bill still cuts the long rise across each gap at every price, one piece at a time. That is the next thing to mend.
- Four runs of like size are merged, not two, so that a reading is rewritten about half as often. This was reasoned, not measured.
- Reading a part's pages once for all its keys has not been tried. It is most of what pricing a month anew costs: see [bills by key](bills-by-key.md).
