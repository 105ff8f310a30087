# A reactor that is not deterministic goes unnoticed with one copy

**Found by** the author of the comparison of twins, and listed in the manual.

**How it shows.** With one node or `runners = 1`, or once two copies that agreed are both lost, a reactor that reads a file or the hour gives other
values for the waves since the last checkpoint. Past reads of those waves, and explanations, are compared with nothing.

**Why it stays.** No run can show that code is deterministic. A reactor that reads the hour agrees with any number of copies, on any number of nodes,
until the hour changes. Only a record of its outputs could tell, and for waves since the last checkpoint that record dies with the runners, unless
each wave's outputs are saved on a majority before they are shown. That is a second round through the log for every wave, and a new protocol.
A past read could wait for the next checkpoint, as older ones do, but would then take up to the time between two checkpoints.

Take two runs of one node that die just after they have shown a wave. In one the reactor gave 5, and in the other 7. Unless the output was synced first, both leave the same disk, and so does a sound reactor.
After the restart the node must treat all three alike: it either risks another value, or withholds those waves from every sink of an author's kind, which breaks the promise that sinks resume.
To run each reactor twice on its one node would catch a random number, but not the process id of the test, a file or the hour. The second sync has not been tried.

**A limit,** which the manual states. The reactor breaks its side of the contract, and the simulator and `replay` find it.
