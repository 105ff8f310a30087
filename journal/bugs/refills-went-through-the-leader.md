# All history went through the leader to refill one node

**Found by** the national load on 150 machines, where it took 22 minutes, and then by a model tester.

**How it showed.** One of 32 nodes lost 144 MB of log, and the leader received 2,111 MB to refill it, in 22 s.

**Cause.** A fragment can only be cut from the whole. The leader read all of that itself, one stretch after another.

**Fix.** From cluster version 5 on, once a stretch has shown that far more is read than cut, the leader deals the next ones out, to one member in four at a time.
It passes on what they have cut. If one fails, the leader reads that stretch itself, so only the leader ever calls a wave lost. It now received 374 MB for a node's 135, in 22 s.
Why that is nearly three times the node's share is not known.

**What failed.** Giving each member 128 waves or more, as the leader takes. Under a bulk load those were most of the history, so one member did it all, in 44 s.

**Cost.** A round trip for each stretch. The 32 nodes took 2.7 to 3.2 cores during the refill, and 2.3 before. The cluster as a whole still reads all history, and the gain on 150 machines is not measured.

**Test.** `refills` in the simulator's tests.
