# A minority that was away, or had full disks, filled the others for good

**Found by** a model tester of the clients' record.

**How it showed.** Five nodes had disks of 5.5 times their share. Two were down for 30 s, or another program filled their disks for 15 s. The other three filled up, and writes stayed stopped
after the fault. On disks of 3.5 times the share, adding a node and draining another did the same.

**Cause.** With two nodes unable, blobs are whole copies. If a whole checkpoint did not fit at that share, the leader kept no room at all, and checkpoints went on until one did not fit.
In the change of members, whole checkpoints came faster than a node deleted history, which it did only at a tick. It then refused them, and counted as failing.

**Fix.** When a whole checkpoint fits only at the usual share, the leader keeps room for that one. A checkpoint that would take it waits for the members, and writes get 429 meanwhile (`control/space.rs`).
A node deletes history for a burst at once. A writer stops once its checkpoint is given up, and [what it wrote is freed](a-crash-in-a-checkpoint-fills-the-disks.md).

**Tests.** `storage/two_absent_nodes_fill_the_disks_for_good`, `two_full_disks_fill_the_others_for_good` and `replacing_a_node_fills_the_disks_for_good`.

**Cost.** On such disks writes can stop until the minority is back.

**Left.** By reading: a checkpoint that was allowed at the usual share takes more if nodes fail while it is written. And no room is kept once the state does not fit twice with all members there.
