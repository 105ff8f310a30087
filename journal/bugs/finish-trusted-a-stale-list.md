# `upgrade finish` succeeded without finishing

**Found by** a model tester.

**How it showed.** Right after a node was ready with the new program, the command said that no program had a later version, and exited with 0.

**Cause.** A node is ready before the roster lists its new program.

**Fix.** While the cluster's version is below the command's own, only a settled cluster shows that no program is newer. The command waits up to 5 s for that or for a newer program, and then fails.

**Cost.** It fails on an unsettled cluster in which no node has been upgraded, where it did nothing before.

**Test.** `only_a_settled_cluster_shows_that_no_program_is_newer`.
