# A batch that was resent through an upgrade met the old release's bugs

**Found by** a model tester of the fixes.

**How it showed.** `stale_keys` listed two meters whose readings had waited out the upgrade's outage.

**Cause.** The first leader took batches while it prepared the change that raises the rules. Besides, the outage always ends in a wave of rule set 2,
which did not note it, so later waves counted it towards a reading's age.

**Fix.** Until the rules are raised, batches wait at the leader's desk in their order, shards' blobs are passed over, and edits wait.
Rule set 2 notes outages, and does not use them itself.

**Cost.** The first writes after an upgrade wait for one change of the graph, which needs every cell to have caught up.

**Tests.** `an_outage_that_ends_by_rule_set_two_makes_no_meter_stale`, and `tests/finds/operator/batch_sent_through_upgrade_gets_old_rules.py`, also with `--shards`.
