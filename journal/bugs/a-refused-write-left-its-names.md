# A refused write left its names, and a connector forgot to save its own

**Found by** a model tester of 0.6.0.

**How it showed.** Writes that got `sequence_gap`, `sequence_reused` or an ended writer had saved their names for good, and one locked its rival out. After an edit had replaced the source of names, a running connector left its keys nameless for a minute, so a rival name shared a meter's total.

**Cause.** The node saved names before the cluster had judged the batch. The client trusted its cache of names for 60 s, though it had seen the edit.

**Fix.** Before it saves a new name, the node asks for the writer's next `seq`, with a batch of the number 0. The client empties its cache whenever it learns of another graph.

**Cost.** A write with a new name takes two more round trips.

**Left.** Names and their batch are still two saves. A batch that is refused just between them, as by an overload, leaves its names. A writer that has not yet learnt of the edit still leaves its keys nameless until it does.

**Tests.** `key_spellings::a_batch_out_of_turn_saves_no_name` and `a_client_that_has_seen_an_edit_saves_its_names_again`.
