# A dial's high estimate was billed for good

**Found by** a model tester. Actual readings from 100 to 550 were billed as 1,300. After low estimates, a right reading was doubted. A month that ended in an estimate had `estimated_ms` 0.

**Cause.** A dial's rules never looked at a reading's quality. An invoice counted only the time after an estimate.

**Fix.** The source displaces estimates that are ahead of the next actual reading, and the track judges actual readings without estimates ([design](../estimates-give-way.md)). Both rises beside an estimate count as estimated.

**Cost.** Series of a dial's estimates, and the actual ones that follow them, are taken one by one. The raise reads all kept readings of dials once.

**Test.** `any_order_of_a_dials_readings_gives_one_result_with_the_total_of_the_actual_ones`, `a_dial_has_no_gaps_and_both_rises_beside_its_estimate_are_estimated`.
