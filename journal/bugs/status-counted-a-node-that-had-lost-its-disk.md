# The status counted a node that had just lost its disk

**Found by** a model tester of the operator's tools, and in part by a model's review of the code.

**How it showed.** For up to 50 ms after a node started on an empty disk, the others said `healthy`, `replica` and the full `can_lose`. A loop that
waited for that took the next disk, and the cluster stalled. They also called it a replica during its whole refill, and `can_lose` ignored refills.

**Cause.** A row was pieced together from the view, which called the node up at its first answer, and the roster, which learnt of the new run a tick later.
Only the node's own row looked at its run, its disk and its history.

**Fix.** Each node reports its *footing*: without a vote, refilling, or whole. The leader puts that in the view, from the same report that makes the node up.
`replica`, `can_lose`, `health`, `/readyz` and the metrics all follow from it, and a node can only lower its own row. A new leader starts from the
last view for the runs that have not changed and have promised.

**Cost.** A node is a replica up to one tick later, and its return takes up to two more views. The wire has new fields.

**Tests.** `no_node_counts_on_an_emptied_one_before_it_has_its_vote_and_its_history` in `crates/sim/tests/status.rs`, and
`tests/finds/operator/status_counts_an_emptied_node.py`.
