# A reactor that exhausted memory ended its node

**Found by** the author of the guards.

**How it showed.** A node could have 300 MB more, and a reactor asked for 1 GB in one run. The node ended. An heir that ran the same wave could end too.

**Cause.** Reactors share their node's heap, and nothing counted what each took. A thread that was stopped kept its memory, so the node's next allocation failed too.

**Fix.** The allocator counts what one run of an author's reactor holds. Past 16 MiB, the run is stopped before it has more than it leaves free. The reactor is then quarantined like one that aborts.

**Cost.** Each allocation adds to a counter of its thread. A stopped run keeps up to half of the free memory until the node restarts. A sound reactor that needs more than that in one run is quarantined too.

**Left.** Memory that is taken outside `react`, on threads of the reactor's own, or by a C library is not counted. A state that grows from wave to wave [stops the writes](../running-out-of-memory.md), as before.

**Test.** `tests/finds/changes/greedy_reactor_ends_its_node.py`, on one node and on three.
