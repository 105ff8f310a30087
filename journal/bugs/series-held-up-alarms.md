# Series held up alarms

**Found by** a model tester, in 0.4.0.

**How it showed.** One series of a group's bill delayed another customer's alarm by 8 s, and 200 of single meters by 19 s.

**Cause.** A series that looked small was made inside the wave's job. The guess left out groups and prices, and any number shared one job.

**Fix.** Rows are never made there. A job sets aside the saved parts for up to 8 series of one cell, and a node makes 8 pages at a time. A better guess would not do: a page of readings may have to be fetched, and a user's price may hang.

**Cost.** A series of one key saves and restores that key's part. With 200,000 meters at rest, its median was 3 ms, against 4 ms before. It was not measured under writes.

**Test.** `no_rows_are_made_between_two_waves_however_few`.
