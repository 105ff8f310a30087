# A later bill missed an edit by 0.2.0

**Found by** a model tester of the fixes.

**How it showed.** 0.2.0 retuned a tariff from 10 to 30. A bill that was added after the upgrade charged 30 for a reading from before the retune.

**Cause.** 0.2.0 kept no earlier definitions in the graph, so the graph of the upgrade passed for that of all earlier times.

**Fix.** A checkpoint tells whether the cluster has had another program or came from a backup, and the first checkpoint after that gives a time. The upgrade notes that time in the graph, and edits carry along which signals are that old.
Before that time, a later bill knows nothing of an old reactor or `sum_by_key` source, and of an old `last` source only its updates. A cluster that was never changed, and signals that are added later, lose nothing.

**Ruled out.** An older bill of the same price has its earlier definitions, but nothing tells that it read that price all the time. An error for all times before the upgrade would stop bills in clusters that were never edited.

**Cost.** Format 3 has a new part in graphs. Nothing tells which signals an edit changed, or an edit from a new cut of the cells. So a later bill is also unknown for those times if its price never changed.
A copy of the price under another name holds for all times at which its sources are known.

**Still open.** A model tester of operations billed by a copy of a price whose `fee` had only its `initial`. That is unknown, where 0.2.0 gives the right number:
`tests/finds/operator/copy_of_a_price_is_unknown_after_upgrade.py`. To believe the `initial` was ruled out: an edit may have changed it or replaced the source, and the bill would then be wrong without an error.
A copy of the source helps, and the script's control shows that.

The manual first advised a dated reading of the value instead. A model tester of the fixes showed that this makes a running bill on the old price unknown if it has forgotten amounts of that time,
as any late price does, though no price changes. 0.2.0 does the same. The advice was replaced, and the bill was left as it is.

**Tests.** `a_later_bill_is_unknown_only_where_an_edit_by_rule_set_two_may_have_changed_its_price`, `tests/finds/operator/upgrade_hides_what_0_2_0_forgot.py` and `tests/finds/changes/later_bill_misses_a_retune_by_0_2_0.py`.
