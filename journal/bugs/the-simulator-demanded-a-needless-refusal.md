# The simulator demanded a needless refusal

- **Found by** the simulator, in seeds 530000991, 530002337, 530007869, 530009426, 530009711 and 530010473.
- **It showed** as a cluster that applied an edit which the simulator had drawn to be refused, and then as waves of an unknown graph.
- **Cause.** The simulator judged such edits at the end of time. There, what holds only from the edit's own wave counts as past, and seems to need what is not kept. In the two seeds that were read, the edit lacks nothing at the real time.
- **Fix.** It draws only edits that are refused at the run's start. The node has not changed.
- **Test:** `cluster::an_edit_that_must_be_refused_needs_more_than_its_own_wave`.
