# A first price made expired amounts unknown

**Found by** the simulator, in 0.4.0.

**How it showed.** A price's first reading came after a meter's first amount had expired. The bill was unknown, and not 45.

**Cause.** A keyed bill kept only a doubt for the amounts that waited, and pulled them again once they had a price.

**Fix.** From version 5 on, a bill of ints keeps their sums between the bounds of its readers, about 30 bytes for each such key and period. It charges a sum if one price holds for all of it. Floats are rounded one by one and some readers need each amount, so those bills are still unknown, and so are those whose amounts began to wait under version 4.

**Test.** `keys::replaced::amounts_wait_for_their_first_price_after_they_have_expired`.
