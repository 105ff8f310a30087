# `energy`, `window` and `peak` went wrong after the clocks were set back

**Found by** a model tester of readings.

**How it showed.** Undated samples gave half their energy, at the wrong rate and in the wrong day. Readings of the present were in no `window` or `peak`, so alarms stayed off.

**Cause.** Wave time never falls, so it stays ahead of mended clocks, and runs at half speed. These kinds took it for the date.

**Fix.** An undated sample keeps its place by wave time, and counts as of what the clocks showed. In `window` and `peak` a reading ages by the clocks, and an undated update by wave time.

**Cost.** While the two times differ, a `window` or `peak` that holds readings runs in every wave.

**Tests.** `energy_goes_by_the_clocks` and `readings_age_by_the_clocks_and_undated_updates_by_wave_time`, and `tests/finds/readings/energy_ignores_mended_clocks.py` and
`window_blind_after_mended_clocks.py`.
