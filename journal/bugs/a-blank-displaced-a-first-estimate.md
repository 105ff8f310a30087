# A blank displaced a first estimate

**Found by** a model tester.

**How it showed.** An estimate of 5000, then 0, 5020, 5030 and 5040 gave 5,040, where 0.6.0 gave 40.

**Cause.** The source took the 0 for the estimate's next reading and displaced the estimate. The 0 then started the dial.

**Fix.** A 0 displaces no estimate, just as the track believes no fall to 0. Other low glitches are [still open](../open-finds.md#smaller-causes).

**Cost.** If a dial truly stands at 0, its first estimates count until it shows more.

**Tests.** `estimates::an_exact_first_estimate_gives_the_total_that_an_actual_reading_does`.
