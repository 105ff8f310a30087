# Edits and readings while the clocks are wrong

## Readings in the minute of doubt
The leader follows a jump ahead only after a minute, since a step ahead cannot be undone. Sources meanwhile judged live readings by the old time. With all
clocks five minutes slow and then set right, 0 of 3,000 acknowledged readings counted. Now all 3,000 do.

Each wave logs how far the right time may be ahead of the median. A source adds that to its `ahead_ms`, and holds such readings until they are due.

| Option | Why not |
|---|---|
| Follow the jump at once | Five seconds of a wrong time server would close a day's periods |
| Refuse writes in that minute | Alarms would stop for a minute whenever clocks are mended |
| Log only a jump on which the clocks insist | One slow clock beside a bare majority also holds the time back. The latest time that a majority *may* have reached covers both |
| A new log command | A wave's time also travels between cells, in a struct that version 5 has fixed. The `bool` in it became an enum with a third variant, which has the same bytes |

If the jump was false, readings that were dated by the false clocks count when that time comes. They did so before if the jump lasted a minute.

## Edits
An edit without a date holds from the clocks. After those were set back, that lies before what earlier waves have counted.
Version 5 [put such an edit off](bugs/edits-were-refused-for-hours.md) to the earliest date that worked. Only the plan told the user, and the oracle had to take the date from the engine.
Two scenarios of six edits around a jump of six hours failed in 146 of 2,000 and in 12 of 400 seeds. Of the 146, 138 were edits that stayed refused.

| Option | Outcome |
|---|---|
| Always hold from wave time | Exact, and never refused. But every edit would silently leave live readings to the old graph for hours |
| Refuse all that restates amounts until the clocks have caught up | It refuses the usual case too, in which the meters kept the right time and nothing lies ahead |
| **Hold from the clocks, or refuse and name a date** | Built. The date is the user's, so the oracle knows it. The simulator's operator follows the advice, which tests that it works |

A `window`, `peak` or `count` takes no date. But any date from the clocks up to wave time is the edit's moment, so the edit's date chooses among those. That uses the field in
which version 5 stored its later date, so its edits replay as they did.

The choice stands or falls with the list of what an edit needs. Shrinking the failed runs showed five things that it lacked:

| What was missed | Result |
|---|---|
| A price's record of the waves claimed its first value for all times since the clocks | A bill of 11,050 for 1,050. The record now begins at wave time |
| A source that becomes a price or a mapping has not kept its undated updates | Bills were unknown, and groups lacked amounts |
| A group's mapping has one date for dated and undated amounts | Earlier undated amounts changed their group |
| An input can be lost for readings before it is for undated amounts | A `close` with new periods lacked an amount |
| A window keeps its old step up to its newest reading | A window of 2 s held a reading for 6 s |

**A wrong guess.** To spare needless refusals, I let a source without readings ahead count as having forgotten none. But a source whose readings had all expired told that it had had
none, and 17 of 2,000 seeds went wrong. It now tells the end of what it has lost too.

**The oracle was wrong three times,** all about when an input counts as unused or as wired: `facts::traced` has the shrunk runs.

## Rounding behind a group
A `linear` that divides ints rounds each amount by all that lie before it. An undated amount under set-back clocks has two times, the clocks' and wave time, and a divisor puts it at the start of the clocks' quarter hour.
A group keeps one sum up to the next edit or bound of a period, so behind a group the amount comes at the end of that sum. Only a reader with an edit's date between the two times can tell.

Keyed seed 389 showed 212 where the oracle had 211. A `so_far` had been added behind a divisor of 3 while the clocks were six hours ahead, and then they went back.

**Both are right.** Take two clusters. The clocks of one were fast and are mended. Those of the other were right and are set wrong. Both log the same waves, so nothing tells when between its two times the amount came.
It must be rounded after all that lies before both times, and before all that lies after both, and either order does that. Where a reader can tell the orders apart, the group's sum ends between the two times. Elsewhere the reader takes both the sum and the amount, and gets the same.
211 is the result for the first cluster, and 212 for the second. A user would expect 212, since the `so_far` takes the amount *because* it came after the edit, and that is where it is rounded.
In either order the amounts add up to the value, and a whole period gets the difference of the rounded values at its ends.

The oracle still wants an exact value. Behind a divided group it tries the quarter hour, and then the end of the sum by each calendar of the graph (`oracle/keyed/strays.rs`).
It does not for invoices, and knows no sums that a removed reader has cut, so it may still reject a right value there.
It is weaker than before: it chooses the order for each reactor, key and wave, so it would miss a value that flips between the two.

**The proof failed for the mirror case, which was a bug.** An edit *under* set-back clocks gives a new reader the readings since the clocks, and not the undated amounts between them. Those had one time, and the group has not kept their order among the readings.
A test got 0 for 1. That edit is now refused with a date, as it always was for a divisor without a group.

None of these ways to one answer was built:

| Option | Why not |
|---|---|
| Sums by quarter hour behind a divisor | 35,000 entries for each group and year, which each old correction divides again. A first divisor, and any upgrade, would still find coarse sums |
| Gather the group anew when the clocks go back, or at each edit | A pass over all meters, to move a rounding by one. It fails once the readings have expired |
| Round at the latest edit's date, also without a group | An unrelated, back-dated edit would revise closed periods |
| An error | A doubt makes the sum of all groups an error for good |

**A wrong guess** was that the edit lacked a cut at the start of its quarter hour. Regathering from there left the run's trace as it was, since the reader comes *before* the clocks go back.

## A price that is recorded wave by wave
Following the advice showed a bug that needs no wrong clock (2 of 2,000 seeds). Such a price has only the values that it showed, and it shows a new definition at once. So an edit that was dated ahead priced the time
before its date by the new one. A date in the past was refused only if the edit named the price itself: a back-dated `tariff` inside it was accepted, and changed nothing.

| Option | Outcome |
|---|---|
| Run the former definition beside the new one until the date | Not built. A replaced reactor would need its state, its inputs and its cell for that time |
| Record the parts with state, and make a formula of the rest | Not built. It mends a retuned part, but not a replaced one, and changes what version 5 stores |
| **Refuse any date for a change of any part** | Built, as one check for both directions. A new price under another name gives the same result |

Under set-back clocks, an edit that needs the advised date and also changes such a price is now refused both ways, and must be split. The simulator's operator cannot split, and gives up in 75 of 2,000 seeds.

Seed 1114 was another gap in the list of needs. That list came from the graph as if the edit lay far ahead, where a price by the waves looks the same before and after. Its new part had been another signal until wave time.

**The oracle again bounds these refusals,** as it did the dates of version 5: something that the edit needs must be able to be gone after the clocks, and the advice lies within three minutes of wave time.
