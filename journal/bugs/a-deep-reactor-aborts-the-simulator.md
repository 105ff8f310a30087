# A reactor that runs on a cluster aborted the simulator

**Found by** a model tester who followed the manual as a newcomer.

**How it shows.** A reactor uses 3 MB of stack. A cluster runs it, but `sim --seeds` ends with "has overflowed its stack", and names no seed and no reactor.
With 12 MB, `sim --seed`, `replay` and `explain --archive` abort too.

**Cause.** Nodes give reactors 32 MiB. A sweep's threads have 2 MiB, and the other commands use the main thread.

**Fix.** Each run of the simulator, and each command that runs reactors itself, gets a node's stack from `guard::with_run_stack`. So do the oracle's threads in `bench`.

**Test.** `tests/finds/newcomer/deep_reactor_aborts_the_simulator.py`.
