# A gap kept later estimates out

**Found by** a model tester. With `--withdraw-gaps`, a day that came as null and then as estimates had 0 for 480.

**Cause.** A gap is sent as an actual withdrawal, which outranked every estimate.

**Fix.** A withdrawal ranks among the estimates until it has an actual reading to withdraw. `import` also sends an estimate that follows a gap in one file.

**Cost.** A row in a table for each such withdrawal. Version 6 did not record whether a withdrawal had met a reading, so its withdrawals stay actual.

**Test.** `a_gap_ranks_among_the_estimates_until_it_has_an_actual_reading_to_withdraw`, `a_gap_keeps_a_later_estimate_of_its_file_out_only_if_it_withdraws_an_actual_reading`.
