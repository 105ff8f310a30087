# An added energy took the params of a reader long gone

**Found by** a model tester of recent fixes. It was a regression of [an earlier fix](a-later-energy-took-todays-params.md).

**How it showed.** A meter moved from an `energy` of quarter hours to one of hours. A second one of hours was added later, and counted 25 kWh where its twin counted 100.

**Cause.** The old reader's params held up to the heir's edit, and not up to the time at which it lost the meter.

**Fix.** A stay notes when it ends, and hands over no params for later dates. The model of `edit_fuzz.py` had the same mistake.

**Still open.** After a move in two edits, the donor is picked by params and name, and need not be the last reader. A sample that the last one counted by `interval_ms` then counts again in an heir with `gap_ms`:
`energy_follows_an_earlier_reader_after_two_edits.py`, which 0.2.0 passes. To take the newest past of all former readers would mend it. That was not tried, for lack of time, and it would mix up energies that measure one meter in different ways.
The tester's fuzzer gave one more lead without a script: a key that first reports after a move gets none of the old reader's params.

**Cost.** Meters of format 3 have one more field.

**Test.** `edited::moves::an_added_energy_counts_by_its_own_params`.
