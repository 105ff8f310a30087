# A price took a formula with other keys

**Found by** a model tester, in 0.4.0.

**How it showed.** A price changed its `per`. A later edit that gave it a bill ended two of three nodes, or got 503 for good.

**Cause.** A signal takes the past formulas of the one that it replaces. The bill then held a source of a key space that it cannot read.

**Fix.** From version 5 on, a formula with other keys is not taken over. Where version 4 has recorded one, the leader refuses a reader that would need it.

**Test.** `keys::replaced::a_price_has_no_past_with_other_keys`.
