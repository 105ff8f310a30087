# Tiers of export charged a meter that only imported

**Found by** a model tester.

**How it showed.** A net meter that imported 500 got the quantities 1,000 and −1,000 in two tiers below 0.

**Cause.** A tier counted from `above`, and not from 0. The oracle had the same formula, and drew no bound below 0.

**Fix.** The quantity is the measure clamped to the band, less 0 clamped to it. The upgrade states such periods again.

**Cost.** None.

**Tests.** `a_tier_has_only_its_part_of_the_way_from_0_to_the_measure`, `so_is_every_invoice_of_odd_meters`.
