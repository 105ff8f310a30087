# A reactor that exhausts memory ends its node

**Open.** Found by the author of the guards, and listed in the manual.

**How it shows.** A node may have 300 MB more, and a reactor asks for 1 GB in one run. The node ends. An heir that runs the same wave may end too.

**Cause.** Reactors share their node's heap, and nothing counts what each takes. A thread that is stopped keeps its memory, so the node's next allocation fails too.

**Test.** `tests/finds/changes/greedy_reactor_ends_its_node.py`.
