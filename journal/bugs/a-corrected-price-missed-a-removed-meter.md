# A corrected price missed a meter that 0.3.0 had removed

**Found by** a model tester.

**How it showed.** The bill showed 2,280 where 4,280 was right.

**Cause.** 0.3.0 keeps no record of a removal. Only the bill's ledger still had the meter's amounts, and the upgrade dropped it.

**Fix.** For the times before the last old edit, the bill keeps what its ledger has more or less than the series, and reprices that too. Calling all those times unknown was the other choice, and would have hit every bill of any graph that was ever edited. An `energy`'s spans lie elsewhere in the ledger, so there only the totals are compared, and the bill is unknown if they differ.

**Cost.** A bill reprices a late reading that 0.3.0 gave it after a move, where rule set four repriced the bill of the reading's date. A bill whose ledger had forgotten a time before an old edit is unknown at a late price for it, as on 0.3.0.

**Test.** `upgrades::bills::drawn_histories_are_billed_as_if_there_had_been_no_upgrade`.
