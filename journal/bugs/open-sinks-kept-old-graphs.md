# Each open sink kept the graph of its start in memory

**Found by** model testers of the clients and of the core under faults.

**How it showed.** On 200,000 sources, one more sink connected after each of many edits. Their node grew by a whole graph each time, until it was short of
memory and writes got 429.

**Cause.** A subscription kept its first selection, in case it fell behind and had to subscribe again. A selection holds its graph.

**Fix.** It keeps only its patterns and keys, and selects anew when it needs to.

**Cost.** A sink that has fallen behind searches the names once more.

**Left.** Frames that a sink has yet to read hold their graphs, until it reads them or its connection ends.

**Tests.** `an_open_subscription_lets_go_of_the_graph_of_its_start` in `crates/node/src/readers.rs`, and `tests/finds/clients/open_sinks_keep_old_graphs.py`.
