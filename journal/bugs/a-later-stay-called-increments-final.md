# A meter's later stay called the increments of an earlier one final

**Found by** a sweep of the simulator, as seed 25341395.

**How it showed.** An edit gave a `register` a meter that it had already, and added a `total` over the register. The total counted the increments of a very late reading.
A second late reading revised them, and the total did not follow. A meter that left the register and came back has the same two stays.

**Cause.** Each increment tells before which time none of its meter can change any more. Each stay worked that out alone, and a later one begins at its edit.
Readers cannot tell the stays apart, so they forgot which old increments they had counted.

**Fix.** A stay tells the earliest such time among all stays of its input. One that has ended without a dated reading does not count, since it would hold that time back for good.
Only rule set 3 has stays.

**Cost.** A register sorts its changed inputs by name in each run, and looks at each other stay of a changed meter. A `peak` over it keeps increments for as long as any stay can change them.

**Test.** `tenures::a_later_stay_of_a_meter_calls_nothing_final_that_an_earlier_can_still_change`.
