# Zeros replaced an exchanged meter's use

**Found by** a model tester.

**How it showed.** A NEM12 file had a record for each device on the day of an exchange, each padded with zeros. Half of the day was lost.

**Cause.** The second record was taken for a correction of the first.

**Fix.** It is refused if the serial numbers and values differ, the intervals overlap and the revisions are equal. A later revision still corrects an earlier one.

**Tests.** `import/nem12_exchange_with_zeros_loses_half_a_day`, and `ambiguity_tests`.
