# An upgraded demand needed expired readings

**Found by** a model tester, who ran an upgraded cluster beside a fresh one.

**How it showed.** A late reading came for a day of Tokyo whose first hours had expired. A fresh invoice had a number, and one that 0.4.0 had closed had an error.

**Cause.** Version 5 keeps the growth of the last interval that has grown. Version 4 did not, so the interval's amounts were pulled again.

**Fix.** Version 4 did keep that growth if the interval ranks. If it is the period's last and has ints, that is used. Otherwise nothing tells it, and a period that version 4 has made an error stays one.

**Cost.** None.

**Test.** `edited::unknowns::a_demand_that_version_4_has_ranked_is_corrected_after_its_start_has_expired`.
