# Estimates, and the gaps of an invoice

An invoice for 2 of 24 hours said `complete`, and an estimate from a later file replaced an actual reading. Two black-box scripts showed both.
The options below were compared by reasoning. None was timed.

## Where the quality is kept

Batches mark an estimate by the top bit of its revision, so their formats stay. Version 5 took any 64-bit revision, though, and those readings must stay actual.

| Option | Why not |
|---|---|
| Store the bit, and rewrite old revisions at the raise | It reads every page of every key in one wave. |
| Store the bit, and remember for each source when it was raised | A page does not tell when a reading arrived. |
| **Take the bit out at the door of the store** | Chosen. A reading's `number` column was unused, and takes no room while it is 0. |

Over gRPC the quality has its own column, so that an old client's huge revision is refused and never taken for an estimate. A node of 0.5.0 would skip that column, so such a batch also sets a field that those nodes refuse.

An actual reading with its estimate's value changed nothing that readers saw, yet it changes `estimated_ms`. It is now a change with equal values. A second channel would have needed its own wake-ups in both engines.

## How an invoice knows its gaps

| Option | Why not |
|---|---|
| Read the period again for each statement | It costs a month of pages for each key, and fails once readings have expired. |
| Only sums for each period, moved by each change | A change does not tell the old quality, or the holes beside it. Sums cannot be cut when an edit moves the periods. |
| **Spells of covered, estimated and retired time, and sums from those** | Chosen. A meter without gaps has one spell. A change reads only up to the readings beside it. |

The cost is that spells are never dropped, and a key's book is decoded whole in each of its waves. A meter with a gap in every night gains a spell a day.

## What failed

The oracle rejected two drafts. The first read a meter again from its beginning after an edit of `no_meter`, and so erased the spells of expired readings (1 of 200 seeds).
The second kept the spells of a source that an edit had replaced as the meter, and missed its readings until another edit brought it back (1 of 1,200 seeds).
