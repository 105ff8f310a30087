# A node in a bare majority does not become a replica again (open)

**Found by** the simulator, in one of the 10,000 seeds from 23000000. One more of them showed [a dead node as a replica](a-node-that-died-in-a-pause-is-a-replica.md). None lost an update or gave a wrong value.

**How it shows.** Four machines are replaced, one is cut off, and the rest lose power twice. Six of eleven work, and 60 s later one of them is still no replica.

**Cause.** Unknown. No renewal was put off. The scenario is not shrunk, and no fix was tried.

**Test.** `scenarios/open/23004028.toml`.
