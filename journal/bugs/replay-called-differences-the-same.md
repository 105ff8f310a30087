# `replay` said "the same" of what differed

**Found by** a model tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| An output that differed passed, if an edit removed or replaced its reactor before the next checkpoint | A change's checkpoint has only the new graph's states | It also has the last value and the hash of outputs of each user's reactor that ends there. Past reads compare with them too |
| `--graph` found no difference for the reactor that replaced a quarantined one | Quarantines went by name | They spare a reactor whose kind, inputs or params differ |
| `--graph` said "in the end it is the same" of keys that differed | It compared the last change | It keeps the set of keys that differ |
| `--graph` would have run a release's waves by the newest rules | A graph from a file has those | It follows the rules of the archive's graph |

**Cost.** A change that ends a user's reactor fetches its value from its cell. A checkpoint may end with a list, in format 3. Changes in the
archives of earlier releases have no such list.

**Tests.** `a_replay_compares_a_reactor_up_to_the_edit_that_ends_it` and `a_quarantine_is_restored_and_spares_a_mended_reactor_in_a_replay` in
`guarded_code.rs`, and `another_graph_differs_for_as_long_as_one_of_its_keys_does`. In `tests/finds/operator`:
`replay_misses_a_difference_before_an_edit.py`, `what_if_misses_a_mended_reactor.py` and `what_if_calls_other_keys_the_same.py`.
