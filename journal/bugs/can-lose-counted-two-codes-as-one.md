# `can_lose` counted two codes as one

**Found by** a model tester, on real processes. Fifteen nodes said that 7 could be lost. Seven disks were wiped, and a named sink lost 1,100 waves.

**Cause.** A new leader had saved a wave again in a narrower code, and three members had only the first. Just six knew of both, and those were replaced. The leader then counted eleven holders, of which eight fitted together.

**Fix.** From version 7 on, members [tell their codes](../fragments-that-fit.md), for blocks and blobs of any age. That also ends two errors that were found by reading: two members counted with one index, and a block counted whose blob was on no segment.

**Cost.** The leader holds each member's codes, and a start decodes all records.

**Tests.** `only_fragments_that_fit_together_count` in the model and in the simulator, `so_are_fragments_of_two_codes_that_count_together`, and `after_a_start_it_finds_them_in_segments_of_any_format`.
