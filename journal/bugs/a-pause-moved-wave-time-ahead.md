# A paused follower moved wave time ahead

**Found by** a model tester of the core, once in about 550 faults under load.

**How it showed.** Three of seven nodes were paused for 6 s. At a later election wave time jumped 5.8 s ahead, though all clocks were right. Writers' names ended early,
and periods would have closed early. 0.2.0 does so too.

**Cause.** A node read its clock, and then its sockets. If it was stopped between the two, a heartbeat from after the pause got the time from before it.
The node then took the leader's clock to be ahead by the pause. It keeps the greatest such estimate, since a delay can only understate one, and the next leader takes the greatest of all nodes'.
The simulator cannot show this, since it pauses nodes only between turns.

**Fix.** The clock is read after the inputs are gathered. A request for the status could get an old time in the same way, and is mended likewise.

**Failed attempts.** Thirteen runs that paused nodes from outside did not hit that moment.

**Test.** `operator/pause_within_a_turn_moves_time_ahead`, which stops the node as it reads. It showed 3.0 s in four of four runs without the fix.

**Cost.** One more reading of the clock in a turn.
