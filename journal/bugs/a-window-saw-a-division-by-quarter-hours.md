# A window saw a division by quarter hours

**Found by** the generated test of edits.

**How it showed.** A plain `window`, `peak` or `count` of a division of ints differed from the keyed one.

**Cause.** A plain quotient summed its terms by quarter hour, unless a bill read it.

**Fix.** From version 5 on it keeps them apart for those readers too. One that has had amounts under version 4 [does so after its last sum](a-division-went-on-summing-after-the-upgrade.md).

**Cost.** Such a division keeps up to 500,000 amounts, as it does for a bill.

**Test.** `keys::late::a_window_or_a_peak_of_a_division_is_the_same_by_key`.
