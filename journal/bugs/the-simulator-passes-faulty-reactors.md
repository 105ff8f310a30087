# The simulator passes two kinds of faulty reactor (open)

**Found by** a model tester who used the product as a newcomer.

**How it shows.** A reactor that goes wrong only on dated readings passes all drawn seeds. So does one that depends on something fixed for a process, which a cluster quarantines at once.

**Cause.** Drawn scenarios send a user's graph no dated readings, and all copies of a reactor run in one process.

**Not tried.** `traffic.dated` in a scenario finds the first kind.

**Test.** `newcomer/sim_sends_no_readings_to_a_users_graph` and `newcomer/sim_passes_a_reactor_that_differs_by_process`.
