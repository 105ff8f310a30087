# An estimate counted beside an actual reading within it

**Found by** a model tester. An invoice charged both, and its `estimated_ms` ended at the actual reading.

**Cause.** A reading without an end overlapped nothing, a beaten estimate went on beating others, and an invoice ended each estimate at the next reading.

**Fix.** An actual reading displaces every estimate that shares time with it, and those beat nothing. An estimated interval covers all its time.

**Cost.** None.

**Test.** `any_order_of_volumes_gives_one_result_in_which_displaced_estimates_have_no_part`, `an_estimated_interval_covers_its_time_whatever_lies_within`.
