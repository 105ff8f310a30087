# Refills and pages: what is still open

None of these loses data or gives a wrong value.

## Refills after rot fill a disk
**Found by** the simulator, in seed 310778136: `scenarios/open/refills-after-rot-fill-a-disk.toml`.

**Cause.** Nothing tells which blocks name a damaged segment's blobs, so the waves of its neighbours are refilled too. The neighbours stay. After dozens of such rounds a node had 5.7 MB beside the others' 3,
and no room for the last gap until the named sink commits.

**Dropped on paper.** A node could skip the blobs that it has, but later rot of those would then leave no gap. It could delete its history and begin again, but that deletes sound copies on the leader's word alone.
A sweep that drops duplicates would be safe.

## A refill floods slow links
**Found by** a model tester. An emptied disk of 21 MB was no replica after 60 s and 330 MB of traffic, on links of 10 Mbit/s.

**Cause.** Blobs, fetches of blocks and repairs of stripes are each repeated at fixed times, while the first try is still on its way. A new runner fetches its pages over the same links.

**Failed attempt.** Late repairs halved their window and doubled their time, and fetches of stripes waited longer in each round. That gave 341 MB and no replica, and was undone. The log then showed blobs and blocks being sent again.

## A runner starts again with `page_lost`
**Found by** benchmarks and a model tester.

**Cause, by reading.** A runner evicts a page once a saved checkpoint has it. If it then lags while its twin saves the next checkpoint, in which that page is merged away, it asks in vain: the leader tells only the latest.
It starts from that checkpoint, which is ahead of it. A fix would have the leader keep the tops of earlier checkpoints.
