# The Rust client kept all names of every graph

**Found by** a model tester of the clients and connectors.

**How it showed.** An input connector of 200,000 meters grew by all their names at each edit.

**Cause.** A source stays good across edits because the client remembers the names behind each graph's numbers. It had a copy for each graph.

**Fix.** Each name is kept once, and a graph is a few runs of numbers. Forgetting old graphs was weighed: a batch names its graph by a plain number, so nothing tells when the last user has gone.

**Tests.** `graphs_share_their_names_and_each_keeps_its_own_numbers`, and `tests/finds/connectors/memory_grows_with_each_edit.py`.
