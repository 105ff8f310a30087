# One slow clock got live readings set aside

**Found by** a model tester, and the simulator (seed 310773251).

**How it showed.** After an outage, one clock of three had stood still. With all nodes back, 57 of 58 live readings were too far ahead. In the seed, only the first waves lagged.

**Cause.** A leader that had only a lower bound handed it on, and the next took it for agreed, and doubted the right time. A leader also made waves before it had heard the clock that would decide.

**Fix.** Heartbeats carry no time while it is a lower bound, and such a leader's first wave waits for more clocks.

**Cost.** Up to 0.3 s more for an election whose voters' clocks leave the time open.

**Tests.** `a_time_that_one_slow_clock_held_back_is_not_handed_on_as_right` and `after_a_restart_the_first_wave_waits_for_the_clock_that_decides`.
