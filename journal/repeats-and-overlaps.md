# What a source makes of repeats and overlaps

## The problem
Files and brokers deliver again, and arrival ordered equal revisions. Five fields of provenance guessed which arrival was old. Events had no identity at all.

## Readings
The rule: a value from a file or a broker replaces another only if the reading provably never had it. `crates/graph/src/source/tests/repeats.rs` tries every history of four
deliveries, over two readings with three values and over three spans of one time with two, and 3,000 longer ones by seed. No repeat changes anything. The old
memory fails the same check within three deliveries. The rule as first worded needed three additions:

- **A withdrawal is a value.** "If the reading has no value, it counts" would let any repeat undo a withdrawal.
- **Replaced values are recorded for all spans of their time,** since a fact without a span addresses them all.
- **They are recorded with their revision.** Else a value of revision 0 would bar the same number as a correction at revision 1.

The seeded histories found one repeat that does change something: that of a fact which had been set aside. It never counted, so it may be sent again, and the check now allows that.

## Events
The first rule knew an event by its number among its file's equal rows. It breaks: two tills count one equal sale each, and the second row of their merged export then counts a third time.
So a row is in doubt if its number is at most the count of equal events from all imports. The test tries every three imports of up to three rows, with each answer.
It was not run on the old logic, which lay in the importer.

## Overlaps
The contract ranks overlapping intervals, and leaves open whether a beaten one still beats others. If it does not, one new interval can flip a whole chain of shifted ones, into
what has expired. So it does, and a change reaches only neighbours. The cost is that of a chain only the last counts. The others are listed.

The first code judged a window of twice the key's longest span anew. A model that works from the facts found it wrong twice: a reading without a span made the intervals of its time
be judged without their neighbours, and after that fix, without an expired neighbour. It was also quadratic, since after one estimate for a year every quarter hour would read that year.
Now only the neighbours of a change are judged, and intervals of over an hour have an index. That agreed with the model on 40,000 seeds.

## Expiry
Readings expire at the end of a wave, so that tracks see both sides of each change, and the order within a wave does not matter. Nothing expires before it is over by the clocks,
since an edit dated now must be able to restate it.
