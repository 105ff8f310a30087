# After mended clocks a `window` dropped late readings, and a `peak` kept an increment that was taken back

**Found by** a model fixer in the simulator, where the oracle disagreed in 6 of 900 seeds. Those were lost. With all clocks six hours ahead from the founding and then mended, 12 of 3,000 new seeds failed.

**How it showed.** On real nodes, a reading that was a minute old was in no `window` of an hour. A `peak` over a `register` was 98 for 95.

**Causes.** The engine was wrong in both.
- A `window` takes nothing that is dated before a reading that has left, so that a longer `ms` brings in no stray corrections. It lifted that limit only if it lay ahead of the clocks in one of its runs.
  Meters with right clocks leave it at about the present, so it mostly stayed, and else that depended on when the window ran. The oracle, which looks in every wave, had the same rule.
- A `register` tells its readers before which date nothing will change. It went by the stamps of its samples, but an undated sample has wave time as its stamp and gives its increment the date of the clocks.

**Fix.** A `window` notes by which `ms` its last reading left. If a reading comes while that one is younger by the clocks, the limit falls to the start of the window. The oracle follows that rule.
A meter holds back its final date by the largest lag among the samples that it keeps.

**Wrong guess.** Readings that were dated by the wrong clocks showed nothing in 7,000 seeds of the engine beside the oracle. The simulator's meters go by the true time.

**Limit.** A `window` gets sums by date, and cannot tell a correction from a late reading. That was [mended later](a-window-added-a-stray-correction.md).

**Cost.** One number in a window's state, whose version is now 2, and a field for each meter. Rules 2 are unchanged.

**Tests.** `late_readings_count_after_the_clocks_were_ahead_of_the_meters`, `an_undated_rise_stays_open_to_correction_while_the_clocks_are_behind`,
`they_agree_on_readings_when_clocks_that_were_ahead_of_the_meters_are_mended`, `scenarios/regressions/clocks-ahead-of-the-meters.toml` and `tests/finds/readings/mended_clocks_mislead_window_and_peak.py`.
