# A restore hid a quarantine, and set aside readings since a backup of 0.1.0

**Found by** a model tester of the operator's tools.

**How it showed.** A cluster from a backup that was taken while a reactor hung was `healthy`, with that reactor an error for good. One from a backup
of 0.1.0 acknowledged the readings of the outage, and set them aside. After an upgrade, `starts_empty` did nothing for a sum that was never written.

**Cause.** A checkpoint lists the quarantines as of its wave, and a later one may reach back into its states. States of format 1 tell neither their
time nor whether a sum was written, and were taken for new and for written.

**Fix.** A restore takes such quarantines, and the time of the last wave, from the archive's head. A sum of format 1 counts as written only if that
has left a trace.

**Cost.** An undated sum of format 1 whose updates were all 0, or add up to 0, counts as unwritten. That shows only with `starts_empty`, as an error until
its next update. A source that 0.2.0 has upgraded is saved as written, and nothing tells it from one that was.

**Tests.** `a_quarantine_is_restored_and_spares_a_mended_reactor_in_a_replay`, `a_restored_source_of_format_1_takes_the_readings_since_its_last_wave` and
`a_sum_that_format_1_never_had_written_starts_empty`. In `tests/finds/operator`: `restore_hides_a_quarantine.py`,
`restored_old_backup_drops_resent_readings.py` and `upgraded_source_ignores_starts_empty.py`.
