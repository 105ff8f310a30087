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

## What is left
A `linear` that divides a `group_sum` can round an undated amount otherwise by one, since the group keeps one sum for a stretch that no reader cuts. It shows only in a reader that takes the undated amounts of a period
and not its readings, as one that was added while the clocks were ahead. Sums by quarter hour would mend it, but a group keeps its sums for ever, so that costs 35,000 entries for each group and year.

No other place in the order helps. At the end of time, each reading would round all such amounts anew. At its start, each of them would revise every closed period. At wave time, the group lacks the same cut.
The keys still have the readings, so a group could be gathered anew when the clocks go back. That was not built: it is a pass over all meters for each quarter hour of the wrong time, to move a rounding by one.

Keyed seed 389 is this case (`scenarios/open/rounding-behind-a-group.toml`). A `so_far` is added behind a group, a divisor of 3 and a sum of all groups while the clocks are six hours ahead. When they go back it shows 212, where the rule gives 211. So the engine deviates, and the oracle is right.
**A wrong guess** was that the edit under set-back clocks lacked a cut at the start of its quarter hour. Regathering from there left the run's trace as it was: the reader comes *before* the clocks go back, and no edit need follow.
Sums by quarter hour only behind a divisor would not end the kind either. A divisor that is added while the clocks are ahead finds the coarse sums of before.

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
