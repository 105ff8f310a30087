# A replay lacked a page after an edit

**How it showed.** A sink that resumed from before an edit was refused for good: "a page of readings could not be fetched: no checkpoint has it any more". It was the commonest failure of seeds with keys.
Nothing was lost. The page was in its stripe, and the replay needed it only if the node's own cache had dropped it.

**Cause.** A replay opens pages by reference to a *home*, whose states tell where they are. It made that of the states whose blobs it had to fetch. An edit's small transfers have their heads in the checkpoint
and their pages in stripes. They have no blob, and so were left out. A home also stayed in force for the next checkpoint that the replay read.

**Fix.** The home has all stored states that the replay opens, and serves one checkpoint.

**A wrong guess** was that a replay evicts pages of its own making which the cluster never made. We had it read each checkpoint's heads first, and the seed failed as before.

**Test.** `scenarios/regressions/replay-lacks-a-page-after-an-edit.toml`.
