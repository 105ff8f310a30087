# NEM12's gaps withdrew too little or too much (open in part)

**Found by** a model tester.

**How it showed.** A day that was withdrawn in half hours kept 48 of its 96 quarter hours, on a source without `per`. On the day of an exchange, the new meter's gap withdrew the old one's morning.

**Cause.** A withdrawal takes only the readings that begin with it. Each record's gaps were sent without a look at the day's other records.

**Fix.** Such a source gets a withdrawal for each quarter hour, for which `remember` is sized. The import then reads its series, and withdraws what still begins within a gap. A gap spares the times for which the same file has values of another serial number or of its own revision.

**Left.** An older file in intervals of 5 minutes that is imported after the gap. Withdrawals in steps of 5 minutes were tried, and made a source forget 774 good rows (`import/nem12_withdrawals_use_up_memory`).
A withdrawal with an end cannot keep shorter intervals out, since withdrawing an interval is what lets those count again. It would take a new kind of fact.

**Cost.** Twice the withdrawals for half hours, and the token must let it read the source.

**Tests.** `import/misread_tests.rs`, and `import/nem12_gap_leaves_shorter_intervals`, which is expected to fail with `--five-reversed`.
