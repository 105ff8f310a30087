# A core without I/O, rather than a simulated async runtime

## The problem
The same node code must run on real machines and in a simulator that repeats a run exactly from a seed. The simulator
is also how the protocol gets debugged, so it has to play many thousands of runs, and users run it on their own reactors.

## The options
The first two were judged from their sources and documentation. Neither was built into the node, so there are no
timings for them here.

| option | how it gets determinism | why not |
|---|---|---|
| madsim | A substitute for Tokio, with libc's time and entropy overridden | It needs `--cfg madsim` and patched crates, so users would need a second build of their program, and the binary that they simulate would not be the one that they ship. Its disk has no power failure, which is the fault that matters most here. |
| turmoil | Tokio hosts on one thread, with simulated sockets | Its file system is unstable, and std's clocks and entropy get past it unless they are shimmed. |
| a state machine | The node has no clock, socket, file, thread or entropy to begin with | Chosen. |

The node takes `Input`s and gives `Output`s. The real driver and the simulator are two callers of the same three methods.

## What it bought
- `sim` is a command of the release binary, with the user's reactors in it.
- Time moves only between calls, so a pause, a slow CPU or a clock jump is a few lines in the simulator.
- Reactor work is a value (`Job`) with a cost that depends only on the job. It can be delayed, or never finish, which is how
  overload and endless loops are simulated.
- There is no executor between an event and its handler. `cargo bench -p wavefront-sim` measures the speed.

## What it costs
- Anything that takes several steps is an explicit state with a token, where async code would have been a function.
- The real driver is not simulated: sockets, files, the HTTP server and the watchdog need tests with real processes.
- Nothing stops a *reactor* from reading a clock. The simulator finds out by running copies and comparing them.

## Choices inside the simulator
**Values are checked after the run.** A batch's place is known only from its receipt, which may come long after sinks saw its
wave. Checking as frames arrive would need a queue of undecided waves, and the old states for sinks that rewind. Sorting
all that clients saw by wave afterwards needs one pass of the oracle. To show the nodes' state at a wrong value, the seed is simply played again up to there.

**Fairness is read from the status.** What counts as "a minority" and "a reachable majority" depends on the roster, which changes
during a run. The simulator does not look inside nodes for it. It polls the status that operators see, and where that leaves doubt (a node that may be
about to be evicted, or to join) it assumes the roster that is kindest to the cluster.

**One writer and one sink are guided to good nodes.** A time limit can be held against the cluster only while the client asks nodes
that are well. Clients that choose for themselves keep trying dead nodes during a stall, which would excuse the stall for ever.
