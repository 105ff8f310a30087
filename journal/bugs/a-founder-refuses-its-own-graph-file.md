# After the upgrade from 0.1.0, a founder refuses its own graph file (open)

**Found by** a model tester of the operator's tools.

**How it shows.** `node --found --graph` and `up --graph` end at once on their own data, if the graph has an alarm on a source without `initial`. Without the flags they start.

**Cause.** Both check the file as a new graph before they look at the folder.

**Not tried.** The node could make its genesis only once it knows that it founds, and `up` could compare the file without that check.

**Test.** `operator/upgraded_cluster_refuses_its_own_graph_file`.
