# A grown cluster kept its narrow stripes

**Found by** a model tester. An idle cluster grew from 5 nodes to 21, and each disk went on holding half of the old readings.

**Cause.** Stripes are widened only while no change of the members is under way. They were judged again only if the roll differed, and the end of the last change need not show in the roll.

**Fix.** Whether the members are to stay as they are is part of what a judgement rests on.

**Test.** `the_end_of_a_change_has_the_stripes_judged_again`.
