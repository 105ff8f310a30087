# Bills by key

## The problem

A plain bill takes 35 KB for a meter and makes a `Piece` of 200 bytes for each reading. Pricing 486,720 amounts anew took it 1.6 µs each.
At 4 million meters, a month is 12 billion amounts. So a keyed bill can keep no amount, and can pass on no list of them.

## The design

The code is in `crates/graph/src/keys/metering/`.

- **Book, then move.** A reactor *f* with input *I* must pass on *f*′(*I*′) − *f*(*I*). That is *f*(*I*′ − *I*) + (*f*′ − *f*)(*I*′). So a wave's amounts
  are booked by the former price, mapping and wiring, and only where those changed is *I*′ pulled. A pull therefore needs only the present
  facts, and no reactor needs the past of another. The plain engine's phases have no part in this.
- **Pulls are stateless.** `Puller` walks from a total to its sources for one key. It stops early only at a group or a user's kind, whose
  amounts a ledger keeps. A `linear` that divides keeps one sum for each key: its amounts from any time on follow from that sum and the later terms.
- **Grain.** A total tells one sum between any two bounds of its readers. The sum is a run of one point, at the time of its first amount.
  Since readers pull when their bounds change, no sum has to remember its window.
- **Columns.** A plain price at regular times is a column that all keys and bills of an engine share, and that outlasts waves. Each entry is
  made by the same code that prices one amount. A step in which the price changes is marked, and goes the general way.
- **Errors are amounts.** An amount without a price travels as a *doubt*: its absolute value, cut and moved like the amount. A period or a group is
  right exactly while its doubts add up to 0.
- **A `close` is the plain one, packed.** A key's row has its statements in about 12 bytes each, and the sum of one open period beside them.
  An amount in that period is one addition. Anything else unpacks the row and runs `Statements`.

## What lost

These were rejected on paper, and not built.

| Option | Why not |
|---|---|
| `Account` and `Statements` as they are, for each key | A `BTreeMap` with one period takes a node of over 600 bytes, and the goal is 1 KB for all of a meter in one copy. |
| A `Quotient` for each key | It keeps a term for each quarter hour: 42,000 for a key, in pages that are encoded whole at each save. |
| Counting the amounts without a price | A count depends on where spans were cut. A sum lets +3 and −3 cancel. |
| Doubts for prices that are forgotten, too | A corrected dial moves as much into one step as out of the next. Its doubts would cancel, and the bill be wrong. Those stay an error. |
| Letting a lookup's error take the key's next good price | A key without a plan would be billed by its next plan. Only a plan's own error waits for that plan. |
| Columns for one wave only | A small wave would work out some hundred quotes before its first multiplication. |

## Measured

`examples/bills_by_key.rs`: one engine, 12,000 meters in 3 parts, 31 days, waves of 1,000 meters, half of them on a spot price. The machine had four times as many
busy threads as cores, and the build had no link-time optimisation. Each cell has three runs, and gives the time that the wave took beside its writes.

| ns | register and lookup | with the bill | with the close |
|---|---|---|---|
| series of 24, a reading | 29, 38, 42 | 84, 87, 92 | 90, 94, 102 |
| a single reading | 610, 780, 820 | 1,600, 2,180, 2,350 | 2,040, 2,050, 2,220 |
| spot prices anew, a reading | | 48, 49, 85 | 47, 53, 59 |
| a back-dated plan, a reading | 1 | 57, 59, 79 | 58, 67, 67 |
| a month closes, a meter | | | 1,870, 1,990, 2,150 |
| bytes of a meter after one series, with the engine's own | 2,240 | 2,430 | 2,630 |

The writes took another 175 to 210 ns for a reading in a series, and 2.3 to 3.2 µs for a single one. So a bill and its close add about 400 bytes to a meter, and
1.3 µs to each visit of a key. The profile of a visit is flat: it is lookups of the key in five maps. Sparing the one for an input's error, where a part has none,
gained nothing that showed through the noise.

**Pricing anew misses its target of 2.9 ns by far.** Of its time, 82% is the series store finding and decoding one key's month, and 9% finding what moved for that key.
The rest, about 5 ns a reading, is the columns and the products. A pull for each key opens every page of the month once for each key in it.
Reading a part's pages once, for all its keys, is the step that was not tried.

**Plain bills.** The wrong guess was that they needed the columns. The slow case has floats, and its time went into copying two pieces and asking two quotes
for each amount. They now sum what changes by quarter hour at once (`prices/quarterly.rs`), if no reader needs each amount.
Pricing 486,720 amounts anew fell from 740–900 ms to 209–214 ms, in 12 runs of each.

## How it is checked

`tests/graph/keys/twins.rs` plays the same series, corrections, withdrawals, mappings, prices and dated edits to a keyed graph and to one with plain signals for
each key, with two days kept, and compares every value in every wave. The keyed side runs both with cold caches and, cut into engines, with warm ones.
