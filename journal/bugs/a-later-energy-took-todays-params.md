# An energy that took a meter over used today's params for its past

**Found by** a model fixer from the code.

**How it showed.** An `energy` was retuned from an hour's gap to half an hour, and its meter then moved to a new one. The two showed 16 kWh for 24.
Between `gap_ms` and `interval_ms`, the last sample and late ones counted twice or never.

**Cause.** Only a `register` handed a meter over. An `energy` went on from the source's last updates, and knew no params but its own.

**Fix.** An `energy` that has lost a meter hands over its last samples and the params of all dates. The heir counts dates before the move by those, so both agree on whose a late sample is.
One that needs no other is *shared*: its own increment is the heir's, and that of a sample which waited for it is the old reader's.

**Wrong turn.** The heir first forgot all before the samples that it was handed, as a `register` does. It then counted an older sample, but not its correction.

**Cost.** A moved meter's last 17 samples pass through the leader. Meters and handovers of format 3 have new fields. An energy that is removed hands nothing over.

**Tests.** `moved_meters::an_energy_that_is_added_after_a_retune_counts_the_past_by_its_params`, `moves_and_retunes_keep_the_sum_of_energies` and `energies_that_lose_a_meter_together_hand_it_to_their_likes`.
The model of `edit_fuzz.py` had the same mistake, and now follows the old reader's params.
