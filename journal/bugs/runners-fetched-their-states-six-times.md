# Runners fetched their states six times over

**Found by** a trial on 150 machines.

**How it showed.** After a power cut with a checkpoint of 14 s, the nodes sent 37 GB of blobs for 6.4 GB of runners' state. Alarms waited for 30 s, and bills for 64.

**Cause,** by reading. A blob was asked of 76 nodes where 38 suffice. If one of them was late, it was asked of all 150, also of those that had answered. On full machines that made more of them late.

**Fix.** Above 32 nodes, a search asks as many nodes as it lacks fragments and an eighth more, in rounds, and none twice until all have been asked. A blob's dead bytes still come with it.

**Cost.** One more round trip where over an eighth of the nodes lack their fragment.

**Test.** `a_large_cluster_sends_a_blob_little_more_than_once`, which counts the fragments of the rounds.
