# Far links slowed a refill

**Found by** a model tester of the core.

**How it showed.** On links of 50 ms each way, a node with an emptied disk took 57 s for 472 MB, and at times over the promised 60 s.

**Cause.** One burst of at most 2 MB is under way at a time. It was halved whenever it took 50 ms longer than a live block, which one more round trip for credit already does.

**Fix.** Both limits are in spans, and a span is 25 ms or the longest round trip. Near links are as before. In one run, 505 MB took 25 s on an overloaded machine.

**Cost.** On far links a burst may be 8 MB, and may hold up the refilled node's disk for a round trip.

**Test.** `record/far_links_slow_the_refill`.
