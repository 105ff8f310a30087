# Links that lose a few packets stop writes (open)

**Found by** a model tester of the core.

**How it shows.** With Halvard's calm load on 5 nodes, links with 10 ms of real delay and a loss of 2% stop writes, and elections follow each other.

**Cause.** Not diagnosed. With cubic, such a link carries little, and all classes of packets share one connection.

**Not tried.**

**Test.** `record/lossy_links_stop_writes`.
