# An edit took effect a second time when a paused node ran again

**Found by** a model tester of changes of the graph.

**How it showed.** A node was paused with an edit that removes a total. The client sent it to another node, and then added the total again.
The paused node's copy then removed it once more, with its state.

**Cause.** A graph's id was a hash of its content, so undoing an edit brought its `base` back. And `wavefront edit` sent no `base` at all.

**Fix.** The `id` and `base` of the HTTP API are the *edition*: that hash mixed with the count of edits, which the graph keeps. gRPC's `graph` stands
for the signals' numbers, and is as it was. `wavefront edit` plans first and sends the base. If another change comes between, it plans again, unless one
of its own requests went unanswered and so may have taken effect.

**Cost.** Equal graphs may have different ids, and all ids change with the upgrade. `edit` makes a dry run first. A request without `base` is still open
to this, since nothing in it tells a late copy from a new request.

**Tests.** `a_late_edit_does_not_undo_a_later_one` and `edits_that_are_made_at_once_all_take_effect` in `crates/wavefront/tests/late_copies.rs`, and
`tests/finds/changes/edit_is_applied_twice.py`.

**A limit.** The manual states that case, and `changes/late_request_takes_effect` sends a `base`. Without one, the copy took effect if its connection stayed open. Where the client hung up on a node that had not read it, the copy did nothing in 3 runs of 3.
