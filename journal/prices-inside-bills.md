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

## What is left
- A bill that shows an error hides what it charges from the ballot. If its copies' states then differ, the bill itself is quarantined, as nothing tells which state is right.
- A keyed price that is replaced under its name is forgotten. Undated amounts that waited for it then stay without a price.
- The status does not list a price that failed only for an earlier time.
