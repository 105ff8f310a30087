# An output skipped changes after its first snapshot, or after a late commit

**Found by** a model tester of the connectors.

**How it showed.** An alarm came and went between a snapshot that consumers had and the next connection. They saw false, false. A misspelt pattern was
accepted once the graph had had an edit.

**Cause.** The snapshot was committed only after its delivery, so the next feed took a newer one. A feed also stayed a named sink, which jumps ahead
to a late commit when it changes nodes. And a named sink's patterns need not match.

**Fix.** The snapshot's wave is first committed as the sink `PROTOCOL/NAME/snapshot`, and a feed that finds it sends that snapshot again. Only a
feed's first frame comes from the named sink. A first run checks its patterns.

**Cost.** A first run takes two snapshots, and each start subscribes twice.

**Tests.** `tests/finds/connectors/changes_after_first_snapshot_are_skipped.py`, `misspelt_output_is_accepted_after_an_edit.py`, and
`test_a_commit_that_comes_late_skips_nothing`.
