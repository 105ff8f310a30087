# Every leader panicked after an edit

**Found by** [the trial on 150 machines](../where-the-time-goes.md#bills-timed), before any release had it.

**How it showed.** Two seconds after the edit that closes the month, the leader ended with an index out of bounds. So did the next nine in 15 s, and the first after a restart of all nodes.

**Cause.** A checkpoint deals the heavy states of the last one out among their runners. It numbered all of that checkpoint's states as cells. But a program's first checkpoint also lists the states that the edit has carried over. That takes over 32 nodes, nodes without keyed cells, and a state of a quarter of a blob, which no test had together with an edit.

**Fix.** `Collection::stagger` goes by the cells that it collects. It costs nothing.

**Test.** The scenario `checkpoint-after-an-edit-of-large-states`.
