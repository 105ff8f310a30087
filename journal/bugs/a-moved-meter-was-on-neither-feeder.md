# A moved transformer was on neither feeder

**Found by** a model tester of changes.

**How it showed.** One edit moved a transformer between two feeders. Their `fresh_sum`s added up to 200 for 1,100 until its next reading, and their registers lost an interval for good.

**Cause.** The old reader dropped what it knew of the meter, and the new one was told nothing.

**Fix.** In a change's first wave, `register`, `energy`, `fresh` and the kinds like it get the last eight updates of each key from each source that is new to them. They go on from those, and count none.

**Wrong guess.** A `last` source keeps one undated value and no key. Taking it for key 0 would have counted another key's meter twice. The source now notes whether it has had such keys, and tells nothing if so.

**Not fixed.** Those sources, `sum` sources and inputs that are reactors start afresh, as does a reactor that is itself new.

**Cost.** A change sends such sources' states to their new readers' cells, and reads through their remembered readings once.

**Tests.** `a_meter_that_is_moved_goes_on_where_it_was` and `a_moved_source_that_cannot_tell_its_keys_apart_starts_afresh`, and `tests/finds/changes/moved_transformer_leaves_both_feeders.py`.

**Expected to fail.** `edited::moves::a_moved_source_stays_fresh_whatever_its_merge_and_keys`, also with `--sum`: two `fresh_sum`s add up to 200 for 1,100. Only `register` and `energy` have since got handovers. No fix was tried.
