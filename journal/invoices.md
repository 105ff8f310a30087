# Invoices, and lists of alarms

## The problem

A utility could not bill from a graph file. `bill` prices each amount by its own time, and tiers, standing charges and demand charges are no such prices: they are functions of a whole
period. A price that reads the bill's own use depends on the order of the readings, and is refused. A statement also had one number, and told neither whether the meter had reported nor what a revision changed.

## One kind with lines

| Option | Why not |
|---|---|
| A running total for each charge (`tiered`, `standing`, `demand`), added up by `sum` and closed by `close` | It composes best, as groups could add up the charges. But each must tell dated amounts that a pull can repeat, and a tier's amounts depend on readings that may have expired. Use by rate and `complete` would still need a join of several statements |
| More fields and params on `close` | Its value is fixed by the contract, and every key of every `close` would carry the larger state |
| Use by rate as a `bill` with prices of 0 and 1 | It works, and still does. It takes two keyed reactors for each rate |
| **A kind that follows several totals, with lines** | chosen. A line is a measure, a band and a price, which covers tiers, brackets, rates and demand with one rule |

None of the others was built. What is lost is that no group can add up invoices.

Lines name their inputs, since places would shift under a dated edit. A period goes by the lines of its start, as it does by the calendar of its start: a tier of half a period has no meaning.

## Inputs that change

Lines held from a period's start, and inputs from the edit's date. So after a replacement the old line read nothing and no line read the new input. `lines` that were back-dated past a replacement
lost whole periods. The oracle had the same rule, and agreed. It now owes a line all that its input has in the period, whatever the wiring.

| Option | |
|---|---|
| Keep the old input wired until the period ends | An amount would not go by the wiring of its date, and a meter that was taken out has nothing more |
| Let each line follow `of`, `meter` and `plan` by date | Lines have no identity across edits, and an added or dropped one has no answer |
| **Refuse the edit unless inputs and params agree through each period** | chosen. A change within a period is made in the total behind the line, which cuts amounts by date |

## The highest quarter hours

A correction can lower a peak, so the highest few are not enough.

| Option | For each key and month |
|---|---|
| Keep every quarter hour's sum | 2,976 numbers in memory, a second copy of the readings. Only reactors without `per` do this, since their cell cannot work a bill's amounts out again |
| Read the month again when it closes | nothing, but a month whose first days have expired has no answer |
| **Keep the intervals that rank among those before them** | about n + n ln(2976 / n) for random use, which is 24 for n = 3. It holds the highest of every beginning of the month, so a change needs only the readings from its own interval on, and those are kept |

Use that rises all month long keeps every interval.

## What it costs

200,000 meters on three nodes that shared a few cores of a busy machine, built with `opt-level = 1`, once each. Three days came as series over HTTP, out of order and into a month that had closed,
so each day revised every statement. The figures are processor seconds of all nodes together, with parsing and twins.

| | `close` of the use | the manual's `invoice`, six lines |
|---|---|---|
| plans | 0 | 4 |
| the three days | 21, 21, 30 | 40, 48, 72 |
| a back-dated plan for one meter in ten | 0 | 9 |
| memory at the end | 1.8 GB | 2.4 GB |

All 200,000 amounts equalled a computation in numpy. Each run of a key decodes and encodes its book, and nothing was done to make that quicker.

## What the oracle found

- Upstream totals read their readers' calendars with a struct that refuses other params. With `lines` among them the error was dropped, so a group summed across periods. They now read only the two fields.
- By key, a standard kind saw no updates unless it asked for them by a trait, so a `latch` was never acknowledged.
- A back-dated edit can leave a period with a `meter` that has no wire at any time. It is now held because a param has named it.

## Only the keys in alarm

The filter lies in the node that a reader asks, after the hub. In the cells it would save traffic between nodes, but it would become a part of every selection, feed and replay, and readers could no longer share frames.

To follow a list, a reader must hear when a key leaves it. Sending `null` for every changed key that does not match needs no state, but a reader of a bill's errors would get all its changes. So the node remembers which keys
a reader has. After a resumption it knows none, and remembers those that it has removed. A read of the wave of the resumption would be exact, and is a replay of all keys.
