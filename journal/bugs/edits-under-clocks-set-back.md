# After fast clocks, an edit left bills unknown, or was refused without need

**Found by** the simulator. A model tester showed both on real nodes.

**How it showed.** All clocks were five days ahead, with `retain_days = 2`. Once they were right, a tariff's retune was taken, and the bills became unknown.
After six hours ahead, a meter could not be moved between two windows for six hours, though both still had all its readings.

**Cause.** An edit without a date holds from the clocks, and so restates what came while they were ahead. Keyed sources were not asked whether they still had that.
And a `window` or `count` was assumed to have let go of any reading that lay ahead.

**Fix.** Keyed sources are asked, and the edit is refused if its amounts have expired. From cluster version 5 on, a `window`, `peak` or `count` tells from when it can give readings back.

An edit that does need what is gone was [mended later](edits-were-refused-for-hours.md).

**Cost.** An edit that restates keyed amounts reads those sources' roots, and one that rewires a `window`, `peak` or `count` loads its state once more.

**Tests.** `edited::set_back`. The keyed oracle no longer excuses unknown values after such an edit.
