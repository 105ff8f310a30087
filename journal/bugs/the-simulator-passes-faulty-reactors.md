# The simulator passes faulty reactors (one of three kinds is open)

**Found by** a model tester who used the product as a newcomer.

**How it showed.** All seeds passed a reactor that goes wrong only on dated readings, one that an edit adds, and one that depends on something fixed for a process.

**Cause.** Drawn scenarios sent a user's graph no dated readings. A change of the graph made no copies of new reactors. And all copies of a reactor run in one process.

**Fix.** Users' graphs get the readings that a seed draws, and new reactors get their copies. One that an edit retunes or rewires still loses them.

**Open, and not tried.** The third kind needs a second process. The manual now says so.

**Tests.** `newcomer/sim_sends_no_readings_to_a_users_graph` and `a_faulty_reactor_that_an_edit_adds_is_named`. `newcomer/sim_passes_a_reactor_that_differs_by_process` is expected to fail.
