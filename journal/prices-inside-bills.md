# Prices inside bills

## The problem
A bill [works out a stateless price](prices-of-the-past.md) for the time of each amount. So a user's code runs in cells, series and replays that have only standard kinds.
Six scripts showed that it had no vote there, that a quarantine did not reach it, and that its one guard, a bar on the whole kind, cost all keys.

## Options
Only the last was built.

| | |
|---|---|
| Run the price in its own cell, and send its past to the bills | A price may read the time, so it has no finite past to send. |
| Put a hash of each run of a price in the ballot | It would name the price that differs. But runners cache prices, so one that has just started makes other runs. |
| Quarantine the bill | It loses what is owed, for another reactor's fault. |
| **Compare whoever may run a price, and bar the price** | Chosen. |

The graph tells who may run each price: its readers, the bills behind a lookup, and the totals that ask those for earlier amounts. That one set decides which cells are compared,
which replays wait for a checkpoint, which series need two copies, and who gets a bar.

A quarantine records its bars, since a later graph may no longer tell the reactor's kind. Cells that wait for the struck one get them in its first wave, the others in the wave that logs it,
and all again in each edit's first wave. Quarantines from version 4 get none: those bills have charged the price, and would charge the amounts again at the next good one.

## What a barred price is worth
A bill keeps no costs. It owes the sum of its amounts times the price by the present facts, and takes an amount back by working that out again. A bar changed the price under it, and a tester got bills of -100 for 200.

| | |
|---|---|
| Use what the price showed, unless its sources had dated readings | Built first. It is wrong before the cluster began, after a back-dated edit and after a withdrawal. |
| Count it as forgotten | Never wrong, but nothing can then be taken back, so no new price mends the bill. With a fallback it gave -105 for 55. |
| Take back all costs when the bar comes | It revokes every statement, and expired amounts cannot be taken back. |
| Record each cost | Every bill would pay for a rare fault, with a second series for each key. |
| **Hold what is not billed, and run the price again for what is** | Chosen. |

The billed amounts of a barred time are all its amounts less the held ones. Their price has finished, and its copies have agreed, on the facts before the wave. So the wave that changes those facts takes them back first.
If that run fails too, a second and final bar follows. The pile of amounts without a price holds them, so no state has a new field.

A barred time may have been an error, whose amounts took the next good price. So a change after barred times also visits their billed amounts, unless nothing had followed those times. That is as costly as a back-dated edit.

A quarantined price is an error from its wave on. The bar carries that wave's time, since the values that a keyed price showed are gone once it is replaced.

## Times that the waves have shown
Holding every amount made a bill unknown where 0.4.0 was right: a late reading for a time at which the price had shown a sound value.

| | |
|---|---|
| Take the shown value | It is wrong after a back-dated edit or a withdrawal, and for a price that reads the time. |
| Record with each value its inputs, and whether it read the time | Every price would pay in every wave, and its parts may run in other cells. |
| **Run it again, and take the result if it equals the shown one** | Chosen. The run makes it right, and the copies had agreed on the shown one. |

Only undated inputs are tried, since the price has run on those, and a dated one is the likely cause of its bar. A failure there gets its own mark, so that costs can still be taken back.

## What is left
- A bill that shows an error hides what it charges from the ballot. If its copies' states then differ, the bill itself is quarantined, as nothing tells which state is right.
- An account holds 4,096 amounts. Past that, or if held amounts expire, or if dated ones of a plain bill were waiting when the bar came, it needs a `fallback_price` even with a new price.
- A total that asks a keyed bill for amounts of a barred time, as a group does after a late mapping, stays unknown.
- A keyed price that reads the time runs for each minute of a span, once for each set of inputs in a wave.
