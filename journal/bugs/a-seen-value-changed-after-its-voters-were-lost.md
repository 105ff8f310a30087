# A seen value changed after its voters were lost

**Found by** the model of juries, and shown on real processes by a script.

**How it showed.** A sink got -5 from a reactor that is not deterministic. All nodes restarted, and the same wave then had 5.

**Cause.** Only the memory of the two copies that had agreed knew the value.

**Fix.** From version 5 on, clients wait until the log has a [fingerprint](../recorded-outputs.md) of the outputs, and later copies are held to it. If they differ, the waves are withheld.

**Cost.** One more save before a client gets a value that rests on a user's kind, and more waves.

**Tests.** `record/released_value_changes_after_voters_are_lost`, `juries::a_value_that_was_seen_does_not_change_when_all_who_agreed_on_it_are_lost`, and `a_logged_value_outlasts_all_who_agreed_on_it` of the model.
