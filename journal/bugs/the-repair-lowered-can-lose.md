# The repair lowered `can_lose`

**Found by** the trial on 150 machines, and then shown in the simulator. Long after a site had returned, `can_lose` fell to 0 with no fault.

**Cause.** The waves of the outage were judged by the largest `k` of all waves, and so looked uncovered. Those that had missed them were excused only until the repair's first fragment came. And no founder counted as sound for the waves before the first checkpoint.

**Fix.** From version 7 on, each wave is judged by its own `k`, and [the excuse lasts](../fragments-that-fit.md#those-that-merely-missed-a-wave). A disk that has been sound from the first wave is sound for all.

**What stays.** A wave that no single code covers is short of holders until its repair, within seconds after the floor passes it. If the members change or restart just then, `can_lose` falls for that time, since nothing proves more.

**Tests.** `the_repair_after_an_outage_does_not_lower_can_lose`, and `a_repair_under_way_takes_no_excuse_from_those_that_merely_missed_a_wave`.
