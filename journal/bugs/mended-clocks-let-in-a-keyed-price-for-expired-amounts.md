# Mended clocks let in a keyed price for expired amounts

**Found by** the simulator, with the scenario of seed 735.

**How it showed.** After fast clocks were mended, an old price of a group made its bill unknown.

**Cause.** As for [plain prices](mended-clocks-let-in-a-price-for-expired-amounts.md). A keyed price that also concerns amounts of other keys judged those by the present clocks.

**Fix.** From version 5 on, each part of a keyed price or mapping notes how far amounts have expired, on each new day and when the clocks fall. It never notes more than the present, so live prices count.
Setting aside all that is older, as a plain price does, would have refused the first contract of a new key.

**Cost.** Each such part is saved once more a day.

**Test.** `keys::first_prices::nor_is_a_keyed_price_of_a_group`.
