# NEM12's revisions were misjudged

**Found by** a model tester.

**How it showed.** A day that was withdrawn in other intervals still counted. Actual readings without any time of update lost to an estimate. Joined files with a day that was revised in other intervals were refused.

**Cause.** A withdrawal had its own end, and so named no earlier reading. A missing time was revision 0. The check of lengths ignored revisions.

**Fix.** A gap withdraws without an end, at each step of 5 minutes. A day without any time is refused until `--created` gives one. Only days of one revision must have one length.

**Cost.** A withdrawn half hour is six rows. Intervals below 5 minutes, which the format no longer has, are withdrawn only by their like.

**Tests.** `crates/wavefront/src/import/misread_tests.rs`.
