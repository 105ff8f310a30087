# Bulk on slow links

## The problem
Three nodes on links of 2 Mbit/s take 16,000 updates a second, which fills two thirds of the leader's link. Where the drawn graph has a `bill`, its state grows by 50 KB a second.
The first checkpoint then set off elections that never ended, on 0.5.0 too. Of 48 seeds, 10 failed, and 13 held 74 elections.

## Four causes, found one behind the other
The packets of seed 3 were summed by sender and kind, for each half second.

| Cause | Change | Seed 3 then |
|---|---|---|
| A node's first bulk was 512 KiB at once, which is 2 s of that link. The ceiling learnt of the queue only afterwards | It starts at 32 KiB, and rises only to what the link has carried in 100 ms and two round trips | no heartbeat is late, but checkpoints are given up after 3.6 s |
| A writer whose fragments were still in its own queue tried again, called itself stranded, and lost its cells. The leader saw no progress, and began anew | That wait counts against no time-out, and the writer tells the leader that it gets on | three calm checkpoints, and elections from 64 s on |
| The last burst of a runner's catch-up, 845 KB, went as a live message ahead of the blocks | A burst of over eight waves is bulk unless it fits the window | no election, nor a silent node |
| Two segments beside live traffic make a queue of 350 ms, and the node took that delay for a fault of its links | The ceiling falls to one segment, and delays near it are forgotten | the longest wait of a sink in 20 seeds fell from 1,056 to 344 ms, and elections from 3 to 0 |

## What failed
- **Slow start by acknowledgements,** as in TCP: 10 of 48 still failed. With two segments on each path, an acknowledgement leaves nothing behind it, so the sign of a queue never came and the ceiling kept doubling.
- **A rest after a late segment,** of twice its lateness: the longest wait fell from 344 to 297 ms. It is left out, since on an overloaded machine with a fast link it would hold a new runner's state to 25 KB a second.

## The cost
A process's first large transfer takes some more round trips. That was not timed.

The end of a backlog is bulk only where no relay is on the way, since bulk goes straight and would overtake what a relay holds. That was also the first guess for the frames that
[150 machines missed](where-the-time-goes.md), and it was wrong: with this rule they still missed 6,500 a second.

## An emptied node
It voted only once all state was written again, which took 48 s of the 60 that are allowed. [A refill in its place](changes-without-a-renewal.md) was the cure that we expected, and by itself it mended none of seeds 3, 18 and 19.
Each row adds to those above. The runs are chaotic, so a row's own gain is often hidden.

| Found | Change | Of the three, pass |
|---|---|---|
| The awaited checkpoint renewed 4 MB that were merely owed, and a node fetched blobs that it had itself | No routine renewal while a change waits. Up to three members ask themselves first | seed 3 still fails |
| The refill was given up for a renewal while the checkpoint had the links | Its time counts from that checkpoint on, and goes by what that took | 1 |
| An uncovered wave went to both takers, one after the other | Only as many whole copies as cover it, and a lone taker fetches for itself | 0 |
| The emptied node got no graph for 50 s, since that waited until the leader had no bulk at all | It waits only for earlier copies of itself | 1 |
| Covered history took the taker's link, and waves were repaired twice | Uncovered ones first, and a longer rest after slow stretches | 0 |
| Every other checkpoint renewed all state | Where checkpoints are slow, renewal adds an eighth | 1 |
| One peer got three quarters of the bulk, so the other was skipped, and blobs were on two disks | Ties between peers rotate | 1 |
| A skipped member counted as served, so blobs were sent again, and writers called themselves stranded | It no longer counts | 2 |

Letting the leader's twin write in its place changed nothing, since the twin wrote already.

`refill-on-a-slow-link` is again as it first was, with seeds 0 to 3. Seed 3 recovered after 44 s. **Seed 19 stays open** (`large-state-on-a-slow-link.toml`): it votes after 50 s, and then still lacks uncovered history.
A repair moves a whole wave of 2 to 3 MB where one blob is missing, and one at a time.
