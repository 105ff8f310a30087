# An import tripped an alarm behind `fresh_sum`

**Found by** a model tester.

**How it showed.** A load that was 550,000 at every time of a file showed 712,720, and a latch kept the alarm.

**Cause.** The newest readings went first only for sources whose value an alarm reads. `fresh_sum` and `rate` read updates.

**Fix.** They go first for every source under an alarm, unless it reads only their running total. Where updates are read, the last two go, which a rate needs. A kind that looks further back, such as a window, can still mix times.

**Cost.** Such imports take the slower path of late readings.

**Tests.** `value_readers::a_source_is_under_an_alarm_if_its_newest_readings_reach_one`.
