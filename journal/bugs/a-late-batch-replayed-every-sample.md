# One late batch stalled a register, and got it quarantined

**Found by** three model testers: of input, of readings, and of changes.

**How it showed.** 12,000 meters had 41 days of readings. One batch that was a quarter of an hour late held all outputs for over 10 s.

**Cause.** A late or corrected reading had all of its meter's samples gone through twice, to find the increments as they were and as they are.

**Fix.** A meter marks its rule's state every 48 samples, in one table for each input. A late sample is followed from the mark before it, with the old and the new
state side by side, until they are equal at a mark. That alone is not enough for a register: a reading that fills a gap lowers the largest rise for good, so the
states never meet. Each mark therefore notes whether its stretch had only plain rises, and their largest, and such a stretch is skipped.

**Cost.** A mark of about 30 bytes for 48 samples. The states of `register` and `energy` have a new version. Waves of format 2 keep the full replay. A meter that was saved in
format 2 has no marks among its old samples, so its first late reading there takes as long as before, and lays them.

**Wrong guesses.** Marks in the meter's own state would have tripled what each checkpoint writes. Marks that thin out with age make an old gap cost its age.

**Tests.** `a_late_reading_costs_a_few_dozen_steps_however_many_readings_its_meter_has` counts steps, and `long_series_end_alike_in_any_order` compares orders of arrival.
The scripts are `tests/finds/input/corrections_quarantine_a_register.py`, `tests/finds/readings/late_batch_quarantines_register.py` and `tests/finds/changes/late_batch_stalls_a_register.py`.
