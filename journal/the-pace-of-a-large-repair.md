# The pace of a large repair

## The problem
On 150 small machines with 4 million meters, `can_lose` was 0 for over 4 minutes after 74 disks were wiped, and whole within 9. After a power cut it took 145 s.

## The least time
The log of that trial had 141 GB in about 4 copies' worth, so some 30 GB of blocks and blobs. With 74 disks gone no wave is covered, so all of it is read once and written twice. That is 1.2 GB through each machine, in and out. At the 50 MB/s that one carries it takes 24 s, or 35 s beside the storm. The trial reached about 60 MB/s for the whole cluster.

## What it waited for
These are from the code and from counts. No profile of a repair on those machines exists.

| Cause | Change |
|---|---|
| A quarter of the members had one stretch each, and a stretch takes some seven round trips | One more stretch for each large one that ends in time, up to all members. It is back at a quarter as soon as live work is late |
| A stretch of 2 MB costs about 700 packets, and a packet as much as 33 KB | 64 KB for each member, so 9.6 MB on 150 |
| A burst began at 16 KB for all takers together, and halved whenever busy takers were 50 ms late. That is one taker's part of one wave in a round trip | Among over 32 members, 32 to 128 KB for each taker |
| A cutter asked a keeper, who was wiped or had not been one then, and then all members | Among over 32 members it first asks a quarter more than `k` of those that are no takers |
| A stretch read the blobs of the waves between those that were due. After a power cut those are scattered | It reads only those that someone lacks |
| While a change waited, the leader judged the takers' new stocks in every tick | Every 400 ms while stretches are under way |

## Numbers
The simulator keeps 270 bytes for each update, so it cannot hold a history on which the number of cutters matters. One run each of `nearly-half-of-many-disks-wiped`, varied:

| | 41 nodes, 20 million updates: before | after | 101 nodes, 3 million: before | after |
|---|---|---|---|---|
| stretches | 42 | 28 | 14 | 6 |
| fetches from all members | 22 | 0 | 5 | 0 |
| seconds until the last stretch | 7.0 | 6.1 | 3.6 | 3.2 |
| seconds until the last one that is not covered | 2.4 | 2.8 | | |

So at this size the urgent part was no faster, and **the gain at the full size is not measured.** The changes were not timed one by one. By counting, 149 cutters with 7 MB in 2 s would take about 60 s.

## Not built
- **Only as many takers as cover a wave,** which is 36 of the 74. It saves a third of the bytes before `can_lose` is whole, but all is then read again.
- **`can_lose` from the holders that are left.** After 74 losses most waves still outlive some 15 more, and the status says 0. A wiped node would then be a replica before it has its share, and its vote waits for the state to be covered anyway.
- **The least covered waves first.** The state's waves go first, and then the oldest. `can_lose` rises only with the last of them.
