# After the upgrade from 0.1.0, a founder refused its own graph file

**Found by** a model tester of the operator's tools.

**How it showed.** `node --found --graph` and `up --graph` ended at once on their own data, if the graph had an alarm on a source without `initial`. Without the flags they started.

**Cause.** Both checked the file as a new graph before they looked at the folder.

**Fix.** With data in the folder, a graph that is refused for any cause founds nothing. The node warns, and goes on with the graph in its data.

**Cost.** `up` cannot compare such a file with the graph that the cluster was founded on.

**Test.** `tests/finds/operator/upgraded_cluster_refuses_its_own_graph_file.py`, also with `--up`.
