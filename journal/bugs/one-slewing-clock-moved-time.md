# One clock that slewed tripped an alarm

**Found by** a model tester.

**How it showed.** A follower's clock ran 8% fast for 90 s. When the leader died, wave time jumped 6.8 s, and an alarm's delay ran out.

**Cause.** The follower kept the leader's time on its own steady clock, which slews too, and the next leader took the greatest such reading. A leader that slewed beside a bare majority ran ahead likewise.

**Fix.** [A majority must vouch for the reading](../what-moves-the-median.md), which now sinks as fast as a clock can slew. A leader does not drift over half a second past what a majority has reached.

**Cost.** Beside a bare majority, a clock that runs slow holds the time back until another is heard.

**Tests.** `a_clock_that_slews_moves_no_later_leaders_time_ahead`, `a_leader_that_slews_beside_one_other_node_does_not_run_ahead`, and the seeds from 700,000,000.
