# Prices of the past

Three wrong results were known in dated readings, and the manual listed them as exceptions. The seeds avoided them. The tests are in
`crates/graph/tests/graph/prices.rs`.

## A retuned price reached into the past
A bill works a stateless price out again as of a reading's time, and did so with the present params. We had argued that nothing tells a
yearly change from a mended typo. But the old way served neither: what was billed stayed and what came late moved, so the total depended
on the order of arrival.

A bill's history now saves its price's *definition*: kinds, params, wiring, and each source's `initial`. A new one ends the old at the time
of its first wave. The price's own reactors could have kept their old params once for all bills, but they may run in another cell, and a
rewired price has no reactor that knows both. The cost is one copy of the definition in each bill.

- The bill must run in that first wave, even if the price's value stays, as when only the night rate changes at noon. So the definition
  is part of the hash by which a reactor notices that it was rewired.
- A source that stays goes on giving late prices to the earlier definitions. One that leaves is frozen.
- A source that joins has a past that the bill never saw. The bill recalls it while the change is carried, as a new bill does. I first did
  that when a cell starts, which passed every test on one engine. A cell does not have the states of sources further upstream.

Still open: a bill that is added after a retuning knows only the definition that it started with.

## A forgotten price left a reading out of the bill alone
| way | |
|---|---|
| keep prices for as long as sources take readings | a source remembers a count, so a slow meter's reading may be of any age. Halvard's 1,000 prices can each change 500 times a second in a storm: at 3 bytes, 1.5 MB a second |
| share one history among bills | each of Halvard's bills has a price of its own |
| an age limit at the sources | about 10 s on Halvard, even when calm. See [readings](readings.md) |
| the bill becomes an error | chosen. The others were only worked out on paper |

The reading is no longer set aside, since its source has counted it. The error reaches sums and `so_far` as any does. `close` ignores its
input's errors and would have sent a statement that lacked the amount, so it waits while a bill is unknown. The same error covers a late
price for forgotten amounts. Amounts that are dated ahead are no longer dropped for room, as their price is still to come.

An error without a way out would cost the whole running total. So the bill keeps such amounts by quarter hour, and `fallback_price` charges them.

The drawback is plain: on a large graph with a restless price, one reading that is some seconds late makes a bill unknown until someone acts.
Setting it aside at the source needs a limit in the log, and that is still the better answer.

## A cost beyond 64 bits lost its date
Splitting it into values that fit could take 2^63 of them. An error in its wave could never be corrected. It now travels as its two
factors, and the periods' sums were exact already.

## What the oracle found
It now keeps every definition too, and its random graphs get retuned and rewired prices and extreme values. At first 9 of 8,000 differed,
from two faults that were older than this work:
- An amount whose own price was an error takes the next good one. If that lay ahead of the wave, an undated price did not move it (6 seeds).
- A recalled undated price was entered as a reading, so a reading of the same millisecond replaced it (3 seeds).

A large sweep of the simulator found a third. After most clocks had jumped, an undated amount got the tariff that the clocks showed, but
was priced anew by the tariff and in the period of its wave time. It now keeps both times.

The oracle does not know when a bill forgets. So drawn changes still do not add a source with a short `remember` to a price.

## Twelve seeds in 100,000
All twelve had a `register`, and none was a bill's fault. Drawn dials never show extreme values, so it took a change of the graph that
wired a register to another source. The oracle's own tests now draw such changes.

- In ten the engine was wrong. It took a difference of two readings that does not fit 64 bits for no difference, so it never confirmed
  such a jump, and showed a number where the total overflows. Such a rise is now split into increments that fit. An error in that wave
  would have been simpler, but a correction could not take it back. The price is that `count` and `peak` see the parts. The oracle had the
  right total, but wrapped the increment that it passed on.
- In two the oracle was wrong. A `peak` was rewired between registers of the same meter, and the oracle let the new input take back an
  equal increment of the old one.
