# `--accept-loss` did not say that the state was lost

**Found by** a model tester of the operator's tools.

**How it showed.** With four of five folders emptied and 5,000 keys, a leader was elected and gave no output. Writes got 429, and nothing named a cause.

**Cause.** It takes two fragments to rebuild a blob on five nodes, and one was left. The runners looked for the checkpoint's blobs for ever.

**Fix.** A runner reports when every member has answered and too little was found. If that is so for all runners of a cell, the status, `recover` and
every write name the cause and the remedy: the lost folders, or a backup. The search goes on.

**Not done.** The cluster does not go on. From an empty state its values would be wrong. A replay from an earlier checkpoint was not tried: it needs a log
that reaches back to a state without blobs, in whole copies, which only a young and small cluster has.

**No fix is possible in general.** On five nodes a fragment has half of a blob's bytes, and so has a fragment of a block, unless the node was its keeper. The script's values are random,
so half of the bytes do not determine them, and the log before the floor may be deleted. Only whole copies on every node would outlive four of five disks, at twice the room and writes.

**Test.** `operator/accept_loss_never_goes_on`. It takes either right values, or the cause and a restore that works.
