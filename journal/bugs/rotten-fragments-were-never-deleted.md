# Rotten fragments were never deleted

**Found by** the simulator (seed 530010654). A node kept the file of an expired stripe for good.

**Cause.** The leader sent no verdict in answer to an empty listing, and a listing leaves out rotten files.

**Fix.** Every node that has sent a listing gets the verdict.

**Cost.** One exchange for each verdict with a node that has no fragments.

**Test.** `only-rotten-fragments-left.toml`.
