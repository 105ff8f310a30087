# An arena left no room for stacks

**How it showed.** Under `ulimit -d` of 1,100 MB, a founder that used 32 MB ended with "the operating system refused the node a resource" (`changes/stopping_a_sound_reactor_ends_all_nodes`).

**Cause.** The allocator reserves 1 GiB at once, and all of it counts toward that limit. The rest held one stack of 32 MB, but not two. The founder needs one for the graph, and with three runners now one for a worker too.

**Fix.** Under such a limit, an arena is a sixteenth of it. A smaller stack for the node's own thread was tried first, and was not enough.
