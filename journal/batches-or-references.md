# Batches in the log, or references to them

## The problem
With batches in the log, every byte passes through the leader's thread. Ingest shards store the batches and the log holds only
their labels, which costs a round trip and a longer wave. At what rate does that pay?

## What was tried
Halvard on 5 nodes and 32 cores, with `benchmarks/run.py rate-20m,rate=R,ingest_shards=5`. p99 in ms, for runs of 5 to 10 s
unless it says otherwise. Most of the short runs above the storm's rate did not check their outputs.

| Updates a second | In the log | By reference |
|---|---|---|
| 300,000 | 3.7, 3.5, 3.3 | 13, 12, 12 |
| 20 million | 29, 25, 18 (30 s); largest node 430 MB | 29, 27, 41; largest node 200 MB |
| 30 million | 132, 119, 844 | not run |
| 40 million | 422, with 39 million served | not run |
| 60 million | 33 million served, and 429s | 197, with 59 million served |
| 60 million, for 30 s or more | 33 to 36 million served, 429s, no election | failed three times of three |

## The choice
Batches stay in the log unless the graph and the cluster are large. The two meet at about 20 million a second.

## What failed
The long runs by reference ended in 6 to 15 elections and a minute without an acknowledgement. In a fourth, the leader stepped down
after 14 s because it had saved nothing for too long, with 60 GB of disk free. Five nodes write 1.2 GB/s to one disk there, which is
about its limit, so the likely cause is that parcels queue ahead of the log's blocks and nothing refuses them in time. The short
run had hidden this.

Commit `6d64b59` then made heads and gateways refuse once they have a queue. That was not enough: of three more runs, two had held three
elections each after 30 s, and all were cut off unfinished at 50 s. Whether they would have recovered is not known.
