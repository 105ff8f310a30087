# Expired amounts missed their first price

**Found by** the simulator, in seeds 530001227, 530004727 and 530015832, and by two tests that were expected to fail.

**How it showed.** A keyed bill became unknown if its first price came after amounts had expired and it had floats or an itemizing reader, or if that price was corrected.

**Cause.** Only sums of ints were kept, and only until they had a price.

**Fix.** From version 5 on, a bill keeps all of a key's amounts from before its first price, and reprices from those where the readings are gone. A key starts from its kept readings, and is dropped whole if it cannot be kept whole, so no list misses an amount.
Sums of floats would need less room, but their product is not the sum of the rounded products.

**Cost.** Up to 8,192 amounts, about 1 MB, for each part of such a bill. Keys beyond that are as before. While a part has room, amounts that take a later price leave the fast path.
A reader that takes each amount may hold an expired one for final, so with it only a first price counts, and no correction.

**Tests.** `keys::first_prices`, `keys::late::expired_amounts_take_a_first_price_of_floats` and `edited::unknowns::a_first_price_is_corrected_after_its_amounts_have_expired`.
