# Cold pages

## The problem
All state lies under the checkpoint's floor, so every reboot, join and drain writes all of it again. Four drains took the folders from 3.5 to 17.7 GB, for 330 MB of state.
430 days of four million meters are 165 billion readings: about 300 GB at the [series store's](one-series-store.md) 1.8 bytes. They must be coded once and then stay where they are.

That takes away the one rule that made rosters safe: a change is complete once nothing from before it is needed. This entry has the rule that replaces it for cold pages,
its model, and a design for the code. **Only the model is built.** The figures in the design are arithmetic, unless they say otherwise.

## The rule
A *stripe* is a few megabytes of one cell's sealed pages, coded so that any k fragments rebuild it. Each member has a *slot*, and its fragment of every stripe is the one with that number.
The *catalog*, which is part of each checkpoint, lists the stripes. A stripe is *needed* if the latest saved checkpoint lists it, or a later one in the log does.
It is *covered* if `holders_needed(n, k)` members hold it on each side of the roster. That is k + f, or a majority if that is more.

1. **Holders are never stored.** The leader counts a member as a holder only by the listing of its present run. A fragment is listed once it is synced, and only if it is for the member's slot.
   A new leader counts nobody until it has heard from them, and judges nothing until it has read the catalog.
2. **A checkpoint names a new stripe only while it is covered.** Until then its pages stay in ordinary blobs.
3. **A member that lacks a needed stripe is a `replica` only while that stripe is covered without it.**
4. **A change of the members ends only when the new side covers every needed stripe.** Members that have been silent for `evict_after_s` are *gone*, and count as holders for this alone.
   So no side may have fewer than 2k − 2 members. To shrink further, the stripes are first coded again, and the old code is needed until the checkpoint that replaces it is saved.
5. **Repair sends a member only what its listing lacks,** and checks what it rebuilt against the stripe's hash.
6. **A fragment is deleted only if the catalog of a saved checkpoint does not list its stripe, and the stripe's name is below that catalog's *horizon*.** A catalog lists the stripes of all checkpoints that
   its own offers. A name is a term and a number, and is never used twice. The horizon is the lowest name that the leader still has under way, or else its next. A checkpoint takes in no stripe that its leader does not have under way.

The assumption is the log's, with rot spelled out: those that have lost a fragment, or are gone, are a minority of each side, and each stays one of them until it is a `replica` again.

**Why it holds.** For each needed stripe, its true holders and that minority together are at least k + f. Rule 2 makes it so. A loss moves a node from the first group to the second. Rule 3 lets it leave the second only if the count
holds without it, and rule 4 proves the count again for the new side. So k true holders are left. **`can_lose` needs no new term.** It is the replicas less n − f. Either the stripe is covered, and then at most n − f − k replicas lack it, or every replica holds it.

## The models
`crates/model` has two, which count with the node's own `holders_needed` and `minority`.

**`stripes`** has one stripe, up to nine nodes, and a second code. Wipes, old images, rot, reboots, power cuts, late reports, elections and repairs have no bound: the search ends because the states do.
It claims that the stripe can be rebuilt, that `can_lose` tells the truth, that repair moves only what is missing, and that from every state repair ends the change and makes all present members replicas, even if the gone never return.

**`catalog`** has checkpoints, expiry and elections. Any leader's verdict may reach the disk at any later time, and any stripe may turn up again. It claims that every checkpoint on offer has its stripes, and that one more checkpoint sweeps all others.

Each row is a test. All claims hold with the rule, and one breaks `--without` it. The tests take about 3 s of one core.

| bounds | states | without | what the search finds |
|---|---|---|---|
| `stripes --members 5 -k 2` | 6,559 | `coded-quorum` | a majority holds it, and two of those are wiped |
| | | `replicas` | a wiped node is a replica with nothing, and the next is wiped |
| | | `silence-lacks` | two nodes lack it. The first to report is excused, since the other has not been heard |
| | | `runs` | a wiped node is remembered as a holder |
| | | `slots` | an old image brings a fragment that another member has too |
| | | `sync-first` | a power cut takes what was listed |
| | | `checksums` | repair copies rot to a sound node |
| | | `catalog-first` | a new leader knows of no stripe, and so calls everyone a replica |
| | | `unsaved-stripes` | a node is excused between the writing of a checkpoint and its saving |
| `--members 7 -k 3` | 48,962 | `replicas` | `can_lose` is too high |
| `--members 3 -k 2` | 330 | `listing-first` | a reboot is repaired |
| `--members 4 -k 2 --changes 1:0` | 30,587 | `handover`, `only-gone-excused` | a join raises f past the fragments |
| `--members 4 -k 2 --changes 0:1` | 7,856 | the same | a holder leaves, and f stays |
| | | `gone-excused` | the change waits for ever for a dead member |
| `--members 4 -k 3,2 --changes 0:1` | 7,255 | `width` | all three that stay hold it, and three are needed |
| | | `old-code` | the old code decays while the new one is not yet saved |
| `catalog` | 123,307 | `saved`, `logged-expiry` | history that one leader let go is offered again by the next |
| | | `history` | an older checkpoint on offer loses its pages |
| | | `horizon`, `pending` | a stripe under way is deleted, and then named |
| | | `fresh-names`, `own-stripes` | a stripe that was condemned is named after all |
| | | `earlier-terms` | a lost leader's stripes stay for ever |

Larger searches, all safe:

| bounds | states |
|---|---|
| `stripes --members 9 -k 3` | 413,647 |
| `stripes --members 9 -k 5` | 159,687 |
| `stripes --members 5 -k 2 --changes 2:0,0:2` | 2,452,637 |
| `stripes --members 5 -k 2 --changes 1:1,1:1` | 736,950 |
| `stripes --members 7 -k 3 --changes 0:1,0:1,2:0` | 1,473,650 |
| `stripes --members 1 -k 1,2 --changes 2:0,2:0,0:2` | 6,342,441 |
| `catalog --stripes 3 --checkpoints 3` | 1,616,991 |
| `catalog --checkpoints 5 --elections 3` | 21,336,197 |

Two were stopped after four minutes, with nothing found: seven nodes that shrink to three with a second code, and three that grow to seven with one.

**What they do not show.**
- The log is taken as given: a roster or a checkpoint takes effect in one step, and only the present leader calls a node a replica. A deposed leader's status is stale for as long as it is today.
- Slots are abstract. A fragment is the holder's own or adds nothing. That no two members have one slot is left to the roster's invariant.
- Rot that no scrub has found counts against the minority, but `can_lose` cannot know of it. A drain from five nodes to three with rot on two that stay breaks the assumption unseen. So the scrub's round has to be short.
- The two models are checked apart. Room, speed and the runners' own copies are left to the simulator.

## The options that failed
The first six are weakened forms in the table, and the others were dropped on paper.

| option | why it lost |
|---|---|
| The checkpoint lists each stripe's holders, as the design review proposed | A disk goes back in time, and the list does not (`runs`). Each repair would also rewrite the catalog |
| A node is a replica while few enough *replicas* lack a stripe | This was the first guess, and is lazier. But a new leader hears the nodes in another order, and gives the slack to a second node while the first has already left the minority (`silence-lacks`) |
| A change waits for k + f true holders, as the review proposed | With 70 of 150 dead and k = 60, neither evicting some nor adding 70 can end, since either side needs more holders than are alive (`gone-excused`) |
| No change waits, and `can_lose` gets a term for stripes | Truthful, but after growing from three to seven, the three that hold everything are a minority (`handover`) |
| Stripes are named by their content | A twin writes the same stripe again while an order to delete it is on its way (`fresh-names`) |
| Nodes delete by the heartbeat's `history` mark | A new leader offers what its checkpoint lists, which may be more (`logged-expiry`) |
| A rebooted node proves its fragments by their hashes | It would read 5 GB before it counts. A file is named only once it is synced, so a listing tells an old disk just as well, and rot does not wait for reboots |
| Each page is coded by itself | A page has about 30 KB, so a fragment would have 500 bytes, and a node ten million of them |
| Fragments go by position in the roster, as for blocks | One join shifts them all |
| Each cell's runner looks after its own stripes | Cells split, signals are removed, and history outlives both. Such stripes would have no owner |
| An object store | Durability would rest on an outside service |

## The code that follows

### Sizes
k is 2n/5, rounded down, at least 1 and at most `Roster::k_max`. The *slack* is n − f − k: so many members may lack a stripe.

| n | k | slack | coded bytes a reading | with both runners' copies |
|---|---|---|---|---|
| 3 | 1 | 1 | 5.4 | 9.0 |
| 5 | 2 | 1 | 4.5 | 8.1 |
| 15 | 6 | 2 | 4.5 | 8.1 |
| 150 | 60 | 16 | 4.5 | 8.1 |

The target is 8, so the runners' copies must be a cache that need not be whole, or pages must shrink a little. The k of blobs, 38 of 150, would give 10.7.
A day of one of 256 parts is 2.8 MB. So the full size has 110,000 stripes, and each node as many files of 46 KB, 5 GB in all. The catalog takes 5 MB, and the leader's bitmaps 2 MB.

**A fragment must not depend on how many there are,** since slots come and go. With `reed-solomon-simd` 3.1 that is false for `ReedSolomonEncoder`, which blocks use, and true for `rate::LowRateEncoder`.
We compared 1 to 3n recovery shards for five codes from 2 of 5 to 400 of 1,000. On a busy machine a stripe of 4 MiB took 3 to 11 ms to encode, and 20 to 46 ms to decode from recovery shards alone. The crate does not promise this, so a test must pin the bytes.

### Types
```rust
// protocol/stripe.rs
pub struct StripeId { term: Term, number: u64 }             // ordered; given out by the leader
pub struct Coding { name: StripeId, k: u16 }                // a stripe's first coding has the stripe's own id
pub struct Stripe { id: StripeId, coding: Coding, len: u32, hash: Hash, retired: Option<Wave> }
pub struct StripeFragment { coding: Coding, slot: u16, bytes: Bytes }
pub struct ColdPlace { hash: Hash, stripe: StripeId, offset: u32, len: u32 }

// protocol/catalog.rs; saved in chunks, as a shard's table is, so that a checkpoint writes only what changed
pub struct Catalog { stripes: Table<StripeId, Stripe>, horizon: StripeId }

Entry::Cold(ColdPlace)          // protocol/state.rs. It has no `places`, so no floor and no renewal sees it
Checkpoint::catalog: CellState  // among `states()`, and so under the floor itself
Member::slot: u16               // the lowest that is free when the node is greeted; core's `past` numbers old rosters in order
Chunk::is_sealed                // graph: the series store says which pages will stay. It is in no hash
```
`retired` is the first checkpoint that does not name the stripe. The entry goes once a checkpoint's oldest bookmark has reached that. Cells name stripes and never codings, so coding again changes only the catalog.

### Messages
| message | from, to | |
|---|---|---|
| `Saving::Stripes(Vec<(len, hash)>)` | writer, leader | asks for names and room |
| `WriteOrder::stripes: Vec<Coding>` | leader, writer | grants them. With none, the pages go into blobs |
| `StripeMessage::Keep(StripeFragment)` | writer or repairer, member | bulk, by the relays. Its answer is the member's next listing |
| `FollowerMessage::Holds { incarnation, serial, slot, is_whole, gained, lost }` | member, leader | ranges of names. Whole for a new run or term, and after a gap in `serial`; else the difference |
| `Saving::State { .., stripes: Vec<StripeId> }` | writer, leader | all that the state names, as ranges. The leader sums them over the cells |
| `LeaderMessage::Sweep(Vec<StripeId>)` | leader, member | those of its listing that rule 6 condemns. It is safe from any leader, at any time |
| `LeaderMessage::Repair { stripe, to: Vec<(NodeId, u16)> }` | leader, repairer | |
| `StripeMessage::Fetch { coding, range }`, `Fetched` | any node, member | slots below k hold the plain bytes, so one page is mostly one read from one or two nodes |
| `Warnings::cold: ColdStatus` | leader, all | bytes, repair owed, and the stripes that cannot be rebuilt |

### Files
`cold/<term>-<number>.<slot>` holds one fragment: a header with the coding, the slot and the cluster's id, and a CRC-32C for each 4 KiB. It is written under another name, synced, renamed, and its folder synced.
One sync of the folder serves a batch. Deleting is an unlink, so nothing is compacted. `pages/<term>-<number>` is a runner's whole copy. It is never synced or counted, and each page is checked by its hash when it is read.
The driver gets `DiskOp::{PutFile, ReadFile, DeleteFile, ListFiles}`, on a thread of their own, so that the log's syncs never wait behind them. Neither folder is under the anchors.

### Steps
Each lands by itself, with the simulator green. 1 to 3 and 4 to 7 can go side by side.

1. **Pages by reference** (`graph/chunk.rs`, `graph/store`). A `Chunk` may hold only its hash and length, and is read through a `ChunkSource` that the job is given. A bucket's index holds each page's first and last key, so that a restore opens no page.
   A failed read sets a flag that discards the job, as `Kinds::reading_whole` does for a misread value. It must never become a panic, which would be a signal's value. Test: saved bytes are equal with every page resident and with none.
2. **A runner's page cache** (`node/pages.rs`, `sim/world/pages.rs`, `dataflow/runner.rs`). The source is `quick_cache` over `pages/`. The watchdog's clock stops during a read. After a miss the runner fetches the page and starts again from its checkpoint.
   So a runner asks for the pages that a wave's corrections touch before it hands the wave to a job. The simulator charges for reads, and fails and rots them.
3. **Files in the driver and the simulator** (`context/io.rs`, `node/disk/files.rs`), with torn writes, power cuts and old images.
4. **Slots, the code and the types** (`types/roster.rs`, `protocol/{stripe,catalog,erasure}.rs`), with the pinned bytes, a fuzz target for each decoder, and "slots differ" in `Roster::invariant`.
5. **Holding** (`store/fragments.rs`): `Keep`, `Fetch`, `Sweep`, the listing and the scrub. A fragment that is rotten or unreadable is reported as lost, and stays until it is replaced. One of another slot is readable but not listed as held, and goes once its stripe is covered.
6. **The leader's census** (`control/stripes/{census,catalog}.rs`). Rules 1, 3, 4 and 6, with no stripe in use yet. Rule 3 lowers the node's `Footing`, so that `replica` and `can_lose` follow. Rule 4 is one more condition in `Membership::review`, where the sides change, and
   in `Draft::joint`, which evicts down to 2k − 2 and no further. As in a takeover today, a node in the same run keeps its footing until the new leader can judge. Move the model's `is_covered` and `may_finish` to `types/rules.rs`, so that both count with one function.
7. **Sealing** (`store/packing.rs`, `dataflow/checkpoint_writer.rs`, `control/checkpoints/collection.rs`). Once a cell has 1 MiB of sealed pages without a stripe, its writer packs them by bucket, in stripes of up to 8 MiB.
   The leader grants names only if the usual k is in reach and the disks have room. It tests rule 2 as it packs the checkpoint, and gives the checkpoint up if a stripe is late. The next then takes blobs, so cold state never stops checkpoints.
   A change of the graph hands entries on as they are. From here the simulator checks the models' four claims on its disks, and gets a planted bug for `replicas`, `handover`, `runs` and `saved`.
8. **Repair** (`control/stripes/repair.rs`, `store/repair.rs`). A stripe is due once more than half of its slack is used, or if a change of the members needs it. Learners get theirs before the joint roster, so that it stays brief. The least covered go first, and all of a stripe's gaps are filled together.
   The repairer is a runner with the whole copy, if there is one: then only the missing fragments cross the network. Otherwise it is one of those that lack it. It is paced as `backfill/refill.rs` is.
9. **Coding again,** as a repair under a new name, for a drain below 2k − 2 members and once the cluster has doubled. A stripe that is mostly dead is retired by packing its live pages anew.
10. **Nothing holds a whole state.** `CellState::open` gives cold chunks by reference, and replays read through the same source. A backup streams stripes in order of name and pins its checkpoint meanwhile. A later one adds only the stripes that the earlier lacks.
    A restore deposits them before anyone leads, as `leadership/foundation.rs` does with blobs.

**Steps 1, 2 and 10 are safe without 4 to 9,** but then each change of the members still writes all state again. **Step 7 must not land before 6 and 8.**

### What users will notice
- When a loss takes a stripe past its slack, the members that lacked it stop being replicas until repair catches up. `/readyz` must not fail for that alone.
- A cluster of 150 evicts down to 118. Further dead members stay listed until others have joined, and `can_lose` counts them as lost.
- On five nodes a replaced machine is repaired at once. On 150, eight can be replaced before anything moves.
