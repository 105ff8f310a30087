# A refused batch ended a connector

**Found by** a model tester, once batches had begun to say what they rely on of their sources.

**How it showed.** While edits changed a source's merge, an input ended with "the cluster refused a batch". Beside a paused node of 0.4.0 it ended with "another connector with this `name` has taken over", though there was none. Nothing was lost or counted twice, since a new draft had the same `seq`.

**Causes.** The connector went on after a refusal only if the graph's id had changed, and an undone edit brings the id back. It also took a refusal as final, but a slow node may hold an earlier sending and accept it: a node of 0.4.0 at any time, and any node once the edit is undone.

**Fix.** After a refusal, an empty batch takes the `seq`, so that no sending can be saved later. If the `seq` is gone, a resend tells whether the batch itself took it. A refused batch whose graph is in force is sent again, and the connector ends at its 16th refusal.

Refusing only from cluster version 5 was the other option. It would let readings count for key 0 until then, and leave the case of the undone edit.

**Cost.** A copy of each batch in the connector's memory, and an empty batch for each refusal.

**Tests.** `connectors/edit_and_its_undoing_end_an_input` and `connectors/refused_batch_is_saved_by_a_slow_node` in `tests/finds`. Without the fix, the second failed in two runs of three.
