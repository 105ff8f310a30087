# A batch was called refused while a node could still save it

**Found by** reading, after [the connectors' case](a-refused-batch-ended-a-connector.md).

**How it showed.** A paused node holds a batch, and the client sends it to another, which refuses it after an edit. The client said `Rejected`. The first node may still save it, if it is of 0.4.0 or the edit is undone.
A program that then sends those updates under another number counts them twice.

**Cause.** The writer took "invalid" for a fact about the batch, though it is one about a sending.

**Fix.** The writer counts the sendings that no node has turned away. If another is open, such a refusal gives `Stopped`, which means that the batch may or may not be saved. `import` says so, and its next run finds out.
Asking only whether the batch was resent would not do, since each edit makes the client resend with names.

**Cost.** A batch that no node would ever save gets `Stopped` too if its first answer was lost.

**Test.** `an_unfit_batch_is_called_unsaved_only_if_each_sending_was_turned_away` in `crates/client/tests/logic.rs`. No script shows it on real nodes.
