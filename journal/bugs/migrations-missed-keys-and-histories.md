# Migrations left old values in keys and histories, and broke nested series

**Found by** a model tester of changes.

| How it showed | Cause | Fix |
|---|---|---|
| Euros stood beside cents in a keyed output | Keys were copied | They are converted by the `type_migration`, or the change is refused |
| A price of 200 cents was charged as 2 | Nothing could reach a `History` within a user's state | Each is converted as serde reads the new state |
| A sink held 5 for a signal that had become keyed | It was not announced, and kept its value | It is announced like a new signal, and so is one whose keys change type |
| Rows of a `Table` of `TimeSeries` could never be read | Rows that were written during a restore named chunks by their place in it | Rows are always written outside that scope |
| A build with another field in the type of `Keyed<T>` joined, and its twins disagreed | All keyed outputs were one type | The code of a graph has an entry `keys of kind` |
| A user's `History` was wrong after a rewire | Only standard kinds were told of the new source's past | The engine holds that past for the first wave, and `follow` takes it. Rule set 2 is as it was |

**Refused, not converted.** A `History` of a price that kinds compute in the old type, one of several `Custom` types, and a source behind the price
of a reader that stays. Earlier prices are worked out by the kinds of their time, which know only the old type. Each refusal says what to do.

**Cost.** A stored graph has the new entry from its next change, which an upgrade makes by itself.

**Tests.** `migrations.rs`, and in `tests/finds/changes`: `type_migration_skips_keys.py`, `type_migration_skips_history.py`,
`migration_to_keyed_has_no_frame.py`, `migration_breaks_nested_series.py`, `changed_keyed_type_is_not_noticed.py` and `own_timeline_is_wrong_after_a_rewire.py`.
