# A connector made intervals that overlap

**Found by** a model tester.

**How it showed.** With `interval_ms`, stamps that were up to 2 s late billed 6,300 for 9,600, and the connector told nothing.

**Cause.** An overlap of a second costs a whole volume.

**Fix.** An interval that overlaps its meter's last one by up to a tenth begins where that ended. To set it aside would still bill too little, and would keep a newest reading from its alarm. To round stamps needs no memory, but would make each steady meter's first interval after an upgrade overlap its last.

**Still open.** A new connection knows no meter's last end, so one overlap for each meter remains possible there.

**Tests.** `route::tests::uneven_stamps_make_no_intervals_that_overlap`.
