# The simulator passes faulty reactors

**Found by** a model tester who used the product as a newcomer.

**How it showed.** All seeds passed a reactor that goes wrong only on dated readings, one that an edit adds, and one that depends on something fixed for a process.

**Cause.** Drawn scenarios sent a user's graph no dated readings. A change of the graph made no copies of new reactors. And all copies of a reactor run in one process.

**Fix.** Users' graphs get the readings that a seed draws, and new reactors get their copies. One that an edit retunes or rewires still loses them.

A program with kinds of its own plays the seed, or a sweep's first four, in a second process too, and fails if a trace differs. That names no reactor, and `Simulation::check` in a test does not do it.

**Tests.** `newcomer/sim_sends_no_readings_to_a_users_graph`, `a_faulty_reactor_that_an_edit_adds_is_named` and `newcomer/sim_passes_a_reactor_that_differs_by_process`.
