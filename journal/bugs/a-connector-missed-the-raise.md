# A connector went by the rules from before a raise

**Found by** a model tester. After `upgrade finish`, a running connector set every estimate aside.

**Cause.** It asked again only when the graph's id changed, and a raise keeps that.

**Fix.** Nodes tell their version with the signals, and a connector reads its sources again when that changes. A node tells that a source takes estimates also while its old graph awaits the raise, since no write comes before that.

**Cost.** One field in `Signals`.

**Test.** `a_raise_outdates_a_catalog_of_the_same_graph`.
