# Deferring restated amounts

## The problem
[Batches](busy-keys.md) bounded one key's pull, but not what a total tells its readers. A reader that rounds or ranks each amount, such as VAT, a `divisor` or an invoice's `when`, got two pieces for each amount of all keys, and those stayed until the wave ended.
One corrected price for 4,000 dials with 30 days took five nodes past 1 GB, and again after each restart. A group with a `highest` line also sent and stored every amount of every meter.

## Options
Only the last two were built. The others were rejected by reading.

| | outcome |
|---|---|
| run one part through all its readers, and then drop its news | a part still has a thousand keys with a year each, and a busy key any number of amounts |
| pack the news | a constant factor |
| make float products exact, so that VAT could take sums | it changes results, so version 6 would stay exposed, and it does nothing for a `when` |
| **defer** | chosen for totals of one key space |
| **sum a group by quarter hour** | chosen for invoices of groups, from version 7 on |

## How it works
A total that has more than eight restated amounts for a key tells only a *recipe*: the times that it has priced anew, or the news that it has counted beside what its inputs have deferred. All facts of the wave stay readable until it ends, and so does the price before it.
So a reader runs the recipe when it comes to that key, and takes the amounts in batches. Under version 6 it gets the pieces that the total would have told, and sums only full batches, as a pull does. So the results stay the same. A saved byte could differ only where a whole batch cancels within a period.

A part defers nothing if another engine takes its amounts, if a price is barred for it, or if its amounts reach a user's kind, which may go by their order.

A divider needs its growth twice, as a sum and then by slices of time. So a recipe can be run for some times only.

## What went wrong on the way
- A reader's bars reached into the recipe, and then the recipe's lack of them into the reader. Each batch now switches both ways.
- An invoice passed each key's room on to the next, and all keys of a part hold theirs at once. That left 419 MB, which a test of few keys did not show.
- A copy of a key's early amounts in each recipe took 1.3 MB. It is made only if some are lost.
- With a `divisor` or a `when`, the bills took over a minute, since each amount was priced two to four times. A bill that is going to defer now adds up by columns. From version 7 on, a reader that can use sums has the recipe make those.
  Under version 6 it may not: amounts that cancel in a sum leave no trace in a reader's state, and twins on two releases compare those.

## Numbers
One run each, on five nodes that shared four cores of an overloaded machine, in a build with little optimisation. Every total was right, and no node was killed.

| A corrected price, or an edit | the largest node before, and its peak | until the total |
|---|---|---|
| VAT, 11.5 million readings of 4,000 meters | 146 and 151 MB | 15 s |
| the same with 40,000 meters | 254 and 302 MB | 156 s |
| a `divisor`, 4,000 meters | 182 and 189 MB | 4 s |
| an invoice's `when`, 4,000 meters | 158 and 170 MB | 5 s |
| one key of 4 million readings, in those three ways | at most 137 MB | 41, 25 and 13 s |
| a demand charge of 40 feeders, 4,000 meters | 62 and 224 MB | 8 s |
| the same with 40,000 meters | 222 and 362 MB | 60 s |

## What it leaves
- A group still stores every amount for a `bill`, `window`, `peak`, `count`, float `linear` or mapped `group_sum`, and a late price then reports them all in one wave. An edit that cannot fit [is refused](read-budget.md#edits), but a price is not.
  Exact products would spare the float `linear`. The others need the final side to pull from the partial ones, which takes several rounds within one wave.
- Under version 6 a group with an invoice's fine lines does that too, since its reports must stay the same.
- Each cell reports a sum for each of its groups and quarter hours. If every cell has one meter of each group, those are as many as the amounts.
- A `window`, `peak` or `count`, and a sum that joins paths, hold all amounts of one key at a time. So does a divider behind another, under version 6 or with undated amounts.
- Amounts for a user's kind, or for another cell, are held whole. So are those whose price is forgotten or barred.
