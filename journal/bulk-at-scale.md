# Bulk on 150 small machines

## The problem
With the express lane and 18 cells of feeders, 150 one-core machines [loaded 5.6 million readings a second](where-the-time-goes.md), where they had loaded 7.7. Half of every core was idle.
The feeders' cells missed 3,000 to 7,000 frames a second, and gateways refused four batches in five.

## The cause
1. Each meters' cell sent its whole report of a `group_sum` to every cell of the feeders. With 18 of those in place of 2, that was nine times the bytes.
2. With 20 readers a meters' cell counts as a hub, so all of that went through two relays in each site, as did all shares and all fragments of blobs.
3. The leader called each such relay slow within a second. Its duty passed to the next member, which was idle, and overtook what the old one still held. So each stream through it had a gap, and was pulled and sent again.
4. The feeders' cells were then over 450 ms behind, for which gateways refuse large batches.
