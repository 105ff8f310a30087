# Tracks, prices and periods

## The problem
Of 200,000 one-day bills by time of use, 179,379 were wrong, because a dial's rise was priced at its end. Behind that lay one choice: each reader kept its own
copy of what it needed. A `register` had its meters' samples, and a `bill` had its price's history and a ledger of amounts, each within a room of its own. So a
moved meter's state had to be copied from a guessed donor, and a bill forgot sooner than its sources. With 1,000 bills, 100 meters that reported one by one
made yesterday's price an error, while the same readings in one batch did not.

Now a fact is kept once, by the signal that it belongs to, and readers keep only sums. `crates/graph/src/metering/` has the parts. Only the old design and this one were built in full.

## Pieces
An amount travels as a *piece*: the original amount with its span, the window of it that counts, and a factor.

| option | why not |
|---|---|
| date a rise by its span's last millisecond | it mends readings on the hour, but a gap or a move within the span still goes to one price and one tenant |
| cut an amount into new amounts at each price, edit and period | ints round at each cut, so the result would depend on the order of the cuts |
| keep the original, and only narrow its window | chosen. A part is the difference of two values of one function, so a needless cut cancels, for floats too |

Where no reader can tell, a total passes on sums by quarter hour, since every period of every zone begins on one.

A sample of an `energy` with `interval_ms` has no span. With one, a sample from before a retune would reach past the edit's date, and count a second time by the new params.
The cost is that an hourly mean pays the price of its start, unless it comes with `until_ms`.

## Tracks
A *track* is what a signal's samples amount to as a dial or a power. It belongs to that signal, and a `register` only adds up its inputs' tracks by dated wiring. So a move copies nothing.

| how a late reading finds the dial's state | why not |
|---|---|
| replay the meter from its oldest reading | the first design. A late batch for 12,000 meters held a register for over 10 s |
| keep the samples and states in the track | a second copy of each reading, with a second bound at which to forget |
| mark the state only where it does not follow from the last sample | chosen. The old and the new state step side by side until they are equal |

A calm meter has under 5 marks for 4,000 readings, and a late reading takes under 20 steps. The late batch for 12,000 meters was answered in 0.4 s, in one run on a busy machine.

That works only if the states soon agree again. The old rule doubted a rise by the meter's *largest rise*, which changes whenever a late reading fills a gap, and then differs for good.
The rise for each quarter hour does not, so the reach now goes by that, and grows with the time between two readings.

A dial that comes back after bad readings takes back up to 16 rises one by one, and more as one even span, so that its state stays small. The total is exact either way.

## Prices
| option | why not |
|---|---|
| a history and a ledger in each bill | the old design. 8,000,000 entries were shared among the bills, so from 7,813 bills on, any change over 11 days back made them unknown |
| a ledger by date alone | it mends the case above, but each reading is still kept twice |
| read the meters' series again | chosen. A bill's state is a few words, and all bills of an engine share one price history, which is never saved |

It has two costs.

**A bill forgets when its sources do.** A small graph's bill used to keep up to 500,000 amounts whatever its sources' `remember`. In two runs of `tests/finds/readings/bulk.py`,
whose meters keep as few as 40 readings under prices that come weeks late, 10 and 4 of 18 bills end as unknown. None was wrong.

**Pricing anew is slower.** The ledger had the amounts at hand, and now each is decoded, cut, taken back and added as a piece. `corrected_price_holds_bill.py` corrects a fee
under 486,720 float amounts. The next read was answered after these times, in alternate runs on four cores of a machine with a load of 50 to 70:

| | seconds |
|---|---|
| 0.3.0 | 0.6, 0.3, 0.3 |
| pieces | 1.0, 1.0, 1.7 |

The profile is flat but for `memmove`, at 15% of the whole run. No one fix would gain much; it needs amounts that travel as columns.

## Periods
One calendar, with the dates of its changes, serves any number of keys, and each keeps only its periods' sums. `close` keeps every period's latest statement, and what has grown since.

A `linear` with an int divisor could round each amount, but then its periods would not add up to its value. So its growth is the difference of its rounded values at two times, and it
keeps its numerator's terms: by quarter hour for periods, and as they came for a price.

A level's changes have no dates, so nothing that adds them up is right once dated readings move it. Refusing every such wiring would break graphs that only get undated updates,
and those are right today. So the error begins with the first dated reading.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/graph/src`, unless they name another crate.

A dated result is a function of the *facts*: the readings as last revised, and the graph's definitions with their dates. Readings has the rules for users.

| Part | Job | Where |
|---|---|---|
| source | tells a new reading from a resend, a correction, a withdrawal and an overlap. It gives a *change*: a span, a value to take back and one to add | `source` |
| series | keeps a signal's updates once, by key and time, in bit-packed pages and buckets of days. A keyed meter's open days lie in its row, and each is [sealed once](open-days.md) | `store` |
| track | turns a signal's samples into a dial's rises or a power's energy. It belongs to the signal, so no state moves with a meter | `engine/metering/tracks` |
| piece | is the one form in which amounts travel: the original amount and span, the window of it that counts, and a factor. So parts add up exactly, however they are cut | `types/piece.rs` |
| tap | is one listing of an input for one stretch of time. It cuts pieces to that stretch | `engine/plain/taps.rs`, `engine/plain/gather.rs` |
| price | is worked out for any time from its sources' series and its dated definitions, or read from the record of its values. All bills of a cell share it | `engine/metering/prices` |
| book | has one key's periods of an `invoice`, with a few numbers for each line. What those cannot tell is pulled again ([why](invoices.md)) | `engine/metering/invoices` |
| tip | has a keyed book's open period, and how far its meter has reported. Usual readings change nothing else ([why](billing-costs.md)) | `engine/metering/invoices/book/tip.rs` |

A `bill` keeps only its total. When a price changes for a past time, the bill *pulls* that time's amounts from the series behind it, takes them back at the old price,
and adds them at the new one (`engine/plain/amounts.rs`). A reactor passes pieces on only if some reader needs them, and sums them by quarter hour if no reader can tell the difference.
Undated ints skip all this, and are added up as they are written.

The engine knows no kind by name. A standard kind declares its properties (`types/traits.rs`), and the graph works out from those what each cell must keep (`model/graph/demands.rs`).
A user's kind gets changes instead of pieces, with corrections called *amends* where the wiring on a change's date differs from the present one.

## How it was checked
`tests/finds/readings/model.py` works every wave out from the facts, in Python, and shares nothing with the engine or its oracle. Taught the spans and the errors of levels, it agreed with
16 seeds of `generated.py` on real nodes under kills, in every wave. `checks/real-meters` gives exact bills for a month of SimBench's loads as dials, through swaps, moves, a back-dated plan and the leader's death.
