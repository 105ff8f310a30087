# Small disks

## The problem
History had a fixed budget of 8 GiB. On disks of 80 MB it filled them, and writes stopped for 15 s until each node deleted a segment. That
deletion was not reported, so the status went on offering a named sink history that was gone. And with two of five disks full, `can_lose` was 2
and `/readyz` 200, as both looked only at who answered beats.

## The choice
The driver measures the room: the segments plus what is free. It does so on the thread that deletes, so no deletion is counted twice.
A node reports two waves, which change with each segment at most: up to where it would like to delete, and up to where it must. The leader
raises `history_wave` when more than a minority say so, and only then do nodes delete. [The manual](../docs/storage.md#how-much-is-kept) has the steps.

| Option | Why not |
|---|---|
| Report only the free bytes | Between a deletion and the next measure the room seems smaller, and the node deletes again |
| Give history up when *one* node has no room, as the fixed budget did | One disk that another program has filled would cost every named sink its history, which the others still hold |
| Refuse writes to spare a named sink | A forgotten sink would stop the alarms |
| Delete first and tell afterwards | The status is wrong for a report and a beat. It remains as the last resort |

These were weighed on paper. On five real nodes with 80 MB each, 70 s of heavy writes had no gap in acknowledgements over 0.12 s, and the disks
stayed at 51 to 56 MB. With two disks full, `can_lose` was 0 and those two answered 503 to `/readyz`. One run each.

## What the simulator found
The real run passed at the first try. Drawn disks of about 100 to 500 kB did not: 51 of 2,000 seeds failed, where about 160 had small disks.

| Found | Mended by |
|---|---|
| With ingest shards, a parcel is kept for 512 waves, in case a late wave takes it. That alone filled the disks, for good | The horizon is an eighth of the waves that the disk holds, and 32 at least. Of those 162 seeds, 2 then failed |
| A full disk could delete only what its *synced* checkpoint had replaced, and had no room to sync a later one. It stayed full though all it held was obsolete | A node refuses pieces at 15/16 of its room, and keeps the rest for records without pieces |
| Refilled history shares segments with new waves, so it cannot be deleted before the next checkpoint | No refill while half of the budget cannot be deleted |
| Checkpoints were 10 s apart on a disk that held 15 s, so a named sink 4 s behind lost its history | A checkpoint after an eighth of the waves that the disk holds, if the log has outgrown the last |
| The waves that a disk holds were judged from its size and the history's length, which on a new node gave the full horizon again | A running mean of the bytes written for each wave |
| My own first idea, a checkpoint whenever the disks were crowded, took one every 400 ms and filled them faster | Only after 64 waves |

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

A checkpoint's *floor* is the wave of the oldest blob that it needs. The disks must keep and repair the log from there. To raise the floor, unchanged state is *renewed*:
it is written again, oldest first, in step with other writes, and faster when a change of the members needs it or a disk fills up (`control/checkpoints/renewal.rs`).

History is deleted when at least half of the nodes are short of room, but never past a named sink's saved position. The leader logs that decision, and acts on it once it is saved (`control/checkpoints/expiry.rs`).
Each heartbeat says up to which wave no sink needs the log.
A node that is past its budget may delete that much within a second of hearing so, and nothing else. A keeper whose disk fills with a sink's history gets fragments instead of whole blocks.
See `log/store/budget.rs` and `control/disks/reserves.rs`.

## What is left
What no checkpoint has replaced cannot be deleted. If that fills most disks, the checkpoint that would free it has no room either, and writes stop until
someone makes some. Five nodes with five shards on 96 kB each did so in 4 of 40 seeds. The drawn sizes were raised by 8 kB for each node, for the roster
that begins each segment. Of 535 further seeds, 2 still ended so: an outage held checkpoints up while blocks were written. The promises
now assume room for that log, and the simulator keeps to the assumption by doubling a disk of which it takes half. Lifting the
assumption would need the leader to limit what is unsaved by the disks' room, and nodes not to write a block again for each new leader.

With all of this, none of 778 seeds with small disks stalled for want of room. In 95 of them a disk was doubled.

## Who says that history is gone
On a loaded machine, a status listed a sink as without history while `history_wave` still covered it. The list comes with the view, and the wave with the next heartbeat.
The view now gives each such sink's position, and a node judges by its own `history_wave`. Putting the wave in the view would have sent a view to all at each expiry.

In seeds 8067950 and 8081360, a reader that missed a blob refused its sink for good, some 50 ms before the leader gave that history up. I first suspected
`expired_through`, which had no part in it. Had no node known of a gap, the leader would never have looked. A reader now answers "unavailable" and reports the wave, and the
leader looks for it as for a gap. Taking the reader's word would be quicker, but one node's outdated view could then cost every sink its history.
Of 40 seeds of the first scenario, 5 failed before and none after.

Two stalls of the same sweep were mended already. In 8088846 a disk was full with 40 kB that the node had not counted after a corruption. In 8070005 a writer waited 4 s on a dead node.
That writer then gave up three attempts on a sound node, after 498, 354 and 270 ms, where a receipt took about 370 ms. Its patience faded while it waited. Now it keeps the longest that it has had until a batch is saved.
