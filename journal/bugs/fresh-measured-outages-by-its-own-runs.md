# `fresh` measured outages by its own runs

**Found by** a model fixer, who had let `tests/finds/readings/model.py` skip these kinds within a slack that only grew, and count an outage as the engine did.

**How it showed.** No meter was fresh when the cluster stopped for ten minutes. A reading from the start of that outage was stale when it came, though `ms` was a minute.
And each outage made a fresh meter up to 250 ms younger than it was. A gap of 750 to 1,000 ms could pass for an outage.

**Cause.** The kinds took a gap between two of their runs for one between two waves. They run every 250 ms, and not at all while no meter is fresh.

**Fix.** The first wave after a gap of over a second logs its length, also after a restore. The kinds run in each such wave, and take just that out of an age.
Where waves do not tell, as in a test that gives plain times, a run that is over a second late still counts. `model.py` judges every wave again, by the frames' times alone.

**Ruled out.** A run in every wave needs nothing in the log, but costs 25 times the runs at 100 waves a second, and runs where there were none.

**Cost.** Format 3 has a new log command, and a wave's time takes one more byte between nodes. Each such reactor runs once after an outage.
A reactor does not know of outages from before it was added, nor of those before the upgrade in which no meter was fresh.

**Tests.** `an_age_leaves_out_exactly_the_gaps_of_over_a_second`, and `tests/finds/readings/idle_outage_turns_meter_stale.py`.
