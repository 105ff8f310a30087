# Keyed signals

## The problem
A billed meter was four signals and 35 KB, so 200,000 meters made a graph of 59 MB. A country has 4 million.

## What was chosen
The graph keeps only the visible signals, and parts are ids beyond them. Amounts are pushed as differences, in columns. Prices, mappings and edits pull.
[Parts in cells](parts-in-cells.md), [bills by key](bills-by-key.md), [sums of groups](sums-of-groups.md), [any kind by key](any-kind-by-key.md) and
[reading millions of keys](reading-millions-of-keys.md) have the pieces and their figures.

## What lost
None of these was built, so the reasons are estimates.

- **Each part as an ordinary hidden signal.** Cuts and moves would have worked unchanged, but every rule about names, edits, dates and prices would have had to look through the parts.
- **One hidden reactor for all signals of a part,** run key block by key block. It would stream a month's repricing with no lists in between. But an edit could move a signal's state
  between such reactors, and a price that rests on a group of the same meters' levels makes a cycle among them.
- **A piece for each reading,** as plain kinds have. It needs no new rules, but costs a microsecond or more where the target is under 100 ns.
- **Only pulls, with dirty ranges.** The source would have to show itself as it was before the wave, and each of seven readers would work out the dial again.
- **Pushing each amount of a repricing.** That is 2,976 for each key and month, or gigabytes in one wave. So a total tells sums between its readers' bounds.

## A row for each key
`KeyMap` is a [hash map](the-cost-of-a-key.md) that clones share. A key's hash gives its page in a save, so saved bytes do not depend on the order of writes or on the cut.
**It saves whole pages.** Under sparse writes to millions of keys, each checkpoint will rewrite nearly all rows. It needs a log of changed rows that is sealed by the waves,
never by saves, before the target for disk writes can be met.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/graph/src`, unless they name another crate.

A keyed signal is one signal of the graph, so names, edits and dates work as for any other. Its keys are divided into *parts*, which have ids of their own so that they can be saved, moved and routed.
A cell holds many parts, usually those with the same numbers of all signals of a key space. It reports a wave's changed keys as one packed delta for each signal, and the hub joins those.

Each keyed reactor has an *operator*, which runs for each part that has new input (`engine/keyed`). Amounts at regular times travel as columns of ints with a key, a start and a step, and
all others as pieces. A running total passes on its amounts only as finely as its readers' periods and mappings need. A late price, a mapping or an edit pulls the amounts again, key by key.
One key may have millions, so a pull hands them on in batches of a few thousand, which are priced or summed at once (`engine/metering/batches.rs`, [why](busy-keys.md)).

The usual runs of ints take a shorter way (`engine/keyed/slots`, [why](slots.md)). A key has a *slot*, whose row holds its values, its newest mappings and a few words of each operator.
An operator takes such runs once a wave for all parts, and hands any that it declines to its part. Rows are a write-back cache over the parts' state, so nothing that a cell reports or saves depends on them.

A key's name is the first value of that key in a source of type `name`. A node saves it and reads it back before the first write, and prints it from a cache, so the core sees only numbers (the `graph` crate's `types/names`, the `node` crate's `key_names`, [why](names.md)).

A kind that aggregates over keys has a *partial* side in each cell of its input, and a final side that adds those up. Each cell of the final side hears only of its own groups. All other kinds run unchanged, with an encoded state for each key.

## Prices for amounts that have expired
The first version took any old price or mapping, and its readers then showed a lasting error: one stale spot price made every bill unknown. A model tester found that.
A source cannot see its readers' amounts, since every copy must judge alike from its own updates. So it notes the horizon of its first wave, and sets aside a reading that would
change any time between that and the present horizon. Each key has its own first horizon, because a new meter has no amounts. Taking only a key's first mapping at any age was not enough: the tester sent two old contracts, and the bill depended on their order.
That rule still set aside an old mapping of a key that had no amounts then. It also took the first mapping of a key whose amounts had expired, and left that bill unknown for good.

So whoever holds a part of a keyed price or mapping now holds that part of its meters' sources, and asks them which times of the key have expired. Standard kinds had both in one cell already.
A cell of users' kinds that reads only a mapping pays with a copy of the meters. Each key keeps one more time, from its first expiry on.

My first form went by the key's first and newest reading, expired or not. A wave's own writes can change those, and nothing promises that two copies get the writes to different sources in one order. Expiry happens only at a wave's end.
Amounts that are a reactor's state, such as a group's, are still judged by time: a source's copies cannot hold those.

The oracle had excused every "unknown" after an old mapping. Without that excuse, seed 900000177 showed another fault: a reader of groups that had had no amount was wired for all times, though readings behind them had expired.
