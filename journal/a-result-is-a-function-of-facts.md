# A result is a function of the facts

## The problem
Under rule sets 2 and 3, a dated result depended on how its facts had arrived. Each reader kept what it had seen and patched that when something came late, so each new pair
of features needed a patch of its own. Rule set 4 has one demand instead: the same readings, prices and edits give the same result, in any order and in any batches.

## Three mechanisms
| | chosen | what lost |
|---|---|---|
| an amount | A *piece* keeps its span, its window and its factor. A correction takes the old piece back and gives the new one. | A change of a total with one date. It cannot be cut at a price, a move or a period. |
| a price | A bill *pulls* the price of each time from the price's own sources, and pulls the amounts again when a price changes. | A history of the price in each bill. It is a second copy, which forgets at a bound of its own. |
| an edit | A reactor is *restated*: from the edit's date on, it takes back what its old wiring gave and gives what the new one does. | Copying state from the old reader. That had to guess whose state a moved meter was. |

Where the facts that this needs have expired, the result is an error that names the time. [Tracks, prices and periods](tracks-prices-and-periods.md),
[dated edits](dated-edits.md) and [the series store](one-series-store.md) have the details.

Restating needs the undated updates too, which earlier rules did not keep. In the test of the size of saves, the first version took 404 bytes a reading. The first attempt
to shrink that gave 465. Merging short runs and joining open stretches brought it under 280.

## How it is checked
`crates/workload/tests/facts` draws a graph, its edits and its facts, and plays them in several orders. Each wave is compared with an oracle that works it out from the facts alone.
It is compared in one engine, in a twin that is restored from its saves, and in the graph cut over several engines.

The oracle calls no kind's code, but it has an engine beside it as a *witness*. It takes the witness's word for how a float is rounded, which statement a `close` shows, whether an
allowed error or refusal occurs, and for values that it calls open. Those are about 1.4% of the values in the main test, and 7 to 25% in the wild ones. They are only checked for agreement among the three engines.

It found these in the first version of the engine, among others:

- A removed input was restated from time 0, so edits were refused for no cause.
- A reader hid that its former input was unknown, and showed a number without those amounts.
- Undated amounts were lost if they shared a millisecond, or lay behind an expired sample.
- A `linear` with a divisor lumped the amounts of an edit's wave together.
- A late price went unnoticed for what a removed meter had ahead of the clocks.
- After a restore, `fresh_sum` lost a meter's last amount if the reading before it had expired.

## What is left
- Overlapping intervals of one key cost time with the square of how many overlap, and a bill looks its price up anew for each change of it. One simulator seed ran for over 10 minutes.
  A cache of lookups and an earlier end of the walk helped, but the simulator's pattern "intervals and dated changes" is still capped at 100 updates a second. That hides the cost and does not remove it.
- In seeds 100,000 to 160,000 of the property test, the engine and the oracle still differ on these. Which of them is right has not been settled.

| seeds | case |
|---|---|
| 102318, 145205, 152450, 152963 | A `close` is retuned while the clocks are set back, and the oracle wants one more statement. |
| 129771, 150813 | An int divisor with a dated edit while the clocks are set back: one rounding step apart. |
| 107682 | A `close` is added over a `linear` whose events have expired. The oracle wants a statement that the engine does not give. |
| 127811 | A `fresh_sum` over a reading that was withdrawn before it was due gives 0, and the oracle wants no value. |
| 152255 | A bill is unknown where the oracle wants 0. |

Of the simulator's seeds 60000000..60003000, five fail, all in the pattern with intervals: 60001574 and 60000308 by a total, and 60002486, 60000358 and 60001070 by a frame that lacks a change.
The last three fail about a minute into their runs, so a held interval that comes due was the first suspect. That guess was wrong: see
[the three](bugs/a-held-interval-set-a-reading-aside.md) and [the two](bugs/an-edit-missed-the-rest-of-a-late-event.md).
