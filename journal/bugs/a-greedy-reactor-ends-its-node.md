# A reactor that exhausts memory ends its node (open)

**Found by** the author of the guards, and listed in the manual.

**How it shows.** A node may have 300 MB more, and a reactor asks for 1 GB in one run. The node ends. An heir that runs the same wave may end too.

**Cause.** Reactors share their node's heap, and nothing counts what each takes. A thread that is stopped keeps its memory, so the node's next allocation fails too.

**A failed attempt** (2725f27). The allocator counted what a run held, and stopped one that had more than it left free. Runs of 2 to 3 GB were then quarantined, and the nodes survived.
But a model tester of the fixes had a sound run of 100 MB quarantined under `ulimit -d` of 1,200 MB, since the allocator's unused arena counted as taken. Under 1,100 MB the stop ended all three nodes.
Even with a true measure, a sound reactor would lose its state because its machine is short of memory. The old bug loses none, so the change was undone.

**Tests.** `changes/greedy_reactor_ends_its_node` shows the bug. `changes/sound_reactor_is_quarantined_under_ulimit` and `changes/stopping_a_sound_reactor_ends_all_nodes` failed with that attempt.
