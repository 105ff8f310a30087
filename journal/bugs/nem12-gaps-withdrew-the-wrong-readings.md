# NEM12's gaps withdrew too little or too much

**Found by** a model tester.

**How it showed.** A day that was withdrawn in half hours kept 48 of its 96 quarter hours, on a source without `per`. On the day of an exchange, the new meter's gap withdrew the old one's morning.

**Cause.** A withdrawal takes only the readings that begin with it. Each record's gaps were sent without a look at the day's other records.

**Fix.** Such a source gets a withdrawal for each quarter hour, for which `remember` is sized. The import then reads its series, and withdraws what still begins within a gap. A gap spares the times for which the same file has values of another serial number or of its own revision.

**The other order.** An older file in intervals of 5 minutes still counted 192 of 288 if it was imported after the gap. Withdrawals in steps of 5 minutes were tried, and made a source forget 774 good rows (`import/nem12_withdrawals_use_up_memory`).
A withdrawal with an end cannot keep shorter intervals out, since withdrawing an interval is what lets those count again.
So an import notes each meter's last 2,800 gaps in a shared writer. A later import with such intervals reads the note, and withdraws what it has put within them.
It skips a gap whose quarter hours all have readings again, since the source may have been removed and added anew. Gaps that 0.4.0 withdrew have no note.

**Cost.** Twice the withdrawals for half hours, and the token must let it read the source. A writer's name for each meter with gaps, and a look at it for each meter in steps of 5 minutes. The shorter intervals count until the import ends.

**Tests.** `import/misread_tests.rs`, and `import/nem12_gap_leaves_shorter_intervals`, also with `--five-reversed`.
