# Far links slow a refill (open)

**Found by** a model tester of the core.

**How it shows.** On links of 50 ms each way, a node with an emptied disk may need over 60 s to be a replica again. One later run stayed within the limit.

**Cause.** Not diagnosed.

**Not tried.**

**Test.** `record/far_links_slow_the_refill`.
