# Cold pages

## The problem
All state lies under the checkpoint's floor, so every reboot, join and drain writes all of it again. Four drains took the folders from 3.5 to 17.7 GB, for 330 MB of state.
430 days of four million meters are 165 billion readings: about 300 GB at the [series store's](one-series-store.md) 1.8 bytes. They must be coded once and then stay where they are.

That takes away the one rule that made rosters safe: a change is complete once nothing from before it is needed. This entry has the rule that replaces it for cold pages,
its model, and the code as it was built. [Pages on disk](pages-on-disk.md) has the runners' side: their cache, and backups.

## The rule
A *stripe* is a few megabytes of one cell's sealed pages, coded so that any k fragments rebuild it. Each member has a *slot*, and its fragment of every stripe is the one with that number.
The *catalog*, which is part of each checkpoint, lists the stripes. A stripe is *needed* if the latest saved checkpoint lists it, or a later one in the log does.
It is *covered* if `holders_needed(n, k)` members hold it on each side of the roster. That is k + f, or a majority if that is more.

1. **Holders are never stored.** The leader counts a member as a holder only by the listing of its present run. A fragment is listed once it is synced, and only if it is for the member's slot.
   A new leader counts nobody until it has heard from them. It takes the catalog of the last checkpoint in its log, and judges nothing until it has saved that log.
2. **A checkpoint names a new stripe only while it is covered.** Until then its pages stay in ordinary blobs.
3. **A member that lacks a needed stripe is a `replica` only while that stripe is covered without it.**
4. **A change of the members ends only when the new side covers every needed stripe.** Members that have been silent for 10 s are *gone*, and are not waited for once all the others hold it.
   So no side may have fewer than 2k − 2 members. To shrink further, the stripes are first coded again, and the old code is needed until the checkpoint that replaces it is saved.
5. **Repair sends a member only what its listing lacks,** and checks what it rebuilt against the stripe's hash.
6. **A fragment is deleted only if the catalog of a saved checkpoint does not list its stripe, and the stripe's name is below that catalog's *horizon*.** A catalog lists the stripes of all checkpoints that
   its own offers. A name is a term and a number, and is never used twice. The horizon is the lowest name that the leader still has under way, or else its next. A checkpoint takes in no stripe that its leader does not have under way.

The assumption is the log's, with rot spelled out: those that have lost a fragment, or are gone, are a minority of each side, and each stays one of them until it is a `replica` again.

**Why it holds.** For each needed stripe, its true holders and that minority together are at least k + f. Rule 2 makes it so. A loss moves a node from the first group to the second. Rule 3 lets it leave the second only if the count
holds without it, and rule 4 proves the count again for the new side. So k true holders are left. **`can_lose` needs no new term.** It is the replicas less n − f. Either the stripe is covered, and then at most n − f − k replicas lack it, or every replica holds it.

## The models
`crates/model` has two, which count with the node's own functions in `types/rules.rs`: `is_covered`, `is_handed_over`, `code_fits` and `is_garbage`.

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
| `catalog` | 134,904 | `saved`, `logged-expiry` | history that one leader let go is offered again by the next |
| | | `history` | an older checkpoint on offer loses its pages |
| | | `horizon`, `pending` | a stripe under way is deleted, and then named |
| | | `fresh-names`, `own-stripes` | a stripe that was condemned is named after all |
| | | `earlier-terms` | a lost leader's stripes stay for ever |

Larger searches, all safe. Those with † were not run again after the two changes of the rule that are [told below](#where-it-departs-from-the-design):

| bounds | states |
|---|---|
| `stripes --members 9 -k 3` † | 413,647 |
| `stripes --members 9 -k 5` † | 159,687 |
| `stripes --members 5 -k 2 --changes 2:0,0:2` † | 2,452,637 |
| `stripes --members 5 -k 2 --changes 1:1,1:1` | 736,950 |
| `stripes --members 7 -k 3 --changes 0:1,0:1,2:0` | 1,473,650 |
| `stripes --members 1 -k 1,2 --changes 2:0,2:0,0:2` † | 6,342,441 |
| `catalog --stripes 3 --checkpoints 3` | 1,869,107 |
| `catalog --checkpoints 5 --elections 3` † | 21,336,197 |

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

## The code

### Sizes
k is 2n/5, rounded down, but at least 1, and 2 from four members on. The *slack* is n − f − k: so many members may lack a stripe.

| n | k | slack | coded bytes for each byte of pages |
|---|---|---|---|
| 3 | 1 | 1 | 3 |
| 5 | 2 | 1 | 2.5 |
| 15 | 6 | 2 | 2.5 |
| 150 | 60 | 16 | 2.5 |

The k of blobs, 38 of 150, would give 3.9. By arithmetic, a day of one of 256 parts is 2.8 MB. So the full size has 110,000 stripes, and each node as many files of 46 KB, 5 GB in all.

**A fragment must not depend on how many there are,** since slots come and go. With `reed-solomon-simd` 3.1 that is false for `ReedSolomonEncoder`, which blocks use, and true for `rate::LowRateEncoder`.
We compared 1 to 3n recovery shards for five codes from 2 of 5 to 400 of 1,000. On a busy machine a stripe of 4 MiB took 3 to 11 ms to encode, and 20 to 46 ms to decode from recovery shards alone. The crate does not promise this, so a test pins the bytes.

### How a stripe comes and goes
1. Ordered to write its state, a runner plans stripes of its sealed pages, and asks for them by a *digest* of their pages' hashes (`store/sealing.rs`).
2. The leader gives names if the usual k is in reach and the checkpoint's allowance has room. It orders a few at a time, and the runner's node sends each member its fragment, once (`store/stripe_coder.rs`).
3. Members sync the files and send their listings (`store/cold.rs`). The leader tells the runner which stripes are covered, at the latest after 1 s and 4 MB/s. The runner's state names those, and has the other pages in blobs.
4. The leader tests the coverage again as it makes the catalog, and gives the checkpoint up if it has been lost meanwhile. After any failure, pages go into blobs for 5 s.
5. The first checkpoint that does not name a stripe *retires* it. The entry goes once the history begins there, and when that catalog is saved the nodes get its *verdict*: the listed names and the horizon.

A repair and a new coding are step 2 for any member, which first rebuilds the stripe. Nobody but the leader counts or tries again.

A file is `cold/<cluster>-<stripe>-<coding>-<k>-<slot>`, so a start reads none. Its header has the same, the stripe's length and hash, and one CRC-32C covers it all.

### Where it departs from the design
| designed | built | why |
|---|---|---|
| The catalog is a table in blobs | It is in the checkpoint itself, at about 8 bytes a stripe, or 20 once that is coded again. The hashes are in the files | A leader then has it as it begins, and writes no blobs of its own. The price is about 1 MB in each checkpoint at the full size, which is not measured |
| Writers tell the leader their states' stripes | Each `CellState` has them | A transfer, a patch or an inherited state cannot then be forgotten |
| Listings are differences, with a whole one after a gap | They are always whole, as runs of names | There is no gap to handle, and the leader counts runs and not names (`judgement.rs`) |
| The leader tells each node what to delete | It sends the verdict, and each node applies it | That is the model's own step, and it also catches a fragment that comes late |
| A rotten file stays until it is replaced | It is also renamed to a slot that nobody has | Else a restart would list it again, after its node had left the minority |
| A runner with the pages repairs, or else the node that lacks them | All members take turns | A repair reads the whole stripe. One new node of 150 would have read 300 GB |
| Stripes are named as soon as they are asked for | Names are bound to digests | A runner that starts again may plan other pages, and must not take the old names for them |
| A member that is gone counts as a holder for a change | It is excused only once all the others hold the stripe | With two gone of seven, the first rule left k + 1 holders where five were to be had |

### Wrong guesses
- **A new leader starts from the last saved checkpoint.** It starts from the last that it *knows* to be saved. The next may be whole in its log, and its verdict carried out. So the catalog has a line of its own:
  it goes on from the last in the log, and the history begins no earlier than that says. The cells may then name a stripe again that was retired, which the `catalog` model now allows.
- **Gone can wait for `evict_after_s`.** A seed replaced 8 of 18 machines, and the newcomers could not join for two minutes, with `can_lose` at 0. The model lets a leader give up on a member at any time, so 10 s is as safe by its assumption.
- **One operation on the files at a time is enough.** Reads then stood behind a repair's syncs, and sinks that replayed were late. Reads have a thread of their own.
- **Repair can always run in the background.** We did not measure it starving, but a machine with no idle time would keep `can_lose` down for good. A stripe that is not covered now gets ordinary jobs.
- **Whole stripes are enough to fetch.** With a cache below the working set, every miss moved megabytes. A page now comes from the one or two slots with its plain bytes, or as the same columns of any k.

## What the simulator checks
`world/stripes.rs` goes by the cells' states and by the files on the disks, and not by the catalog or the listings. At each look at the leader, and after each deletion, it requires of every stripe of every checkpoint on offer:

- k sound fragments exist;
- its true holders and the harmed members together are k + f, which is the argument above. So a bug shows without the losses that would exploit it;
- it outlives `can_lose` replicas.

At the end no repair may be owed and no garbage left. A tenth of the drawn seeds, and all from 800,000,000, catch up on days of readings in stripes of 300 to 4,000 bytes. Most add disks lost in turn, joins, drains and evictions, or faults as the catalog changes.

| planted bug | the model's rule | found by seed |
|---|---|---|
| `LackingNodesAreReplicas` | `replicas` | 800000019 |
| `StripesNotHandedOver` | `handover` | 800000005 |
| `EarlierRunsHold` | `runs` | 800000009 |
| `UnsavedCatalogSweeps` | `saved` | 800000002 |

On 150 simulated nodes, wiping 8 moved nothing, and further wipes set off the repair. With 60 destroyed, evictions stopped at 118, and 30 newcomers got their fragments and joined.

## Measured
`benchmarks/cold.py meters=8000 days=120`: 92 million readings on five nodes that share four cores of a busy machine, in a debug build, with `history_s=10`. "Before" is the same program with sealing off. One run each, so go by the bytes and not the times.

| | before | after |
|---|---|---|
| written for a reading, to the log and to `cold` | 25.6 B | 14.7 + 4.3 B |
| on the disks for a reading, the same | 5.4 B | 2.7 + 4.0 B |
| the runners' copies beside that | 3.2 B | 3.3 B |
| a reboot writes | 434 MB, in 5.0 s | 66 + 0 MB, in 2.0 s |
| a wipe | 615 MB, in 11.0 s | 127 + 74 MB, in 5.4 s |
| a drain | 693 MB, in 3.4 s | 106 + 0 MB, in 0.9 s |
| processor time for a reading | 604 ns | 621 ns |

The wipe wrote just that node's share of the stripes. All else is the hot state, which hardly grows with the days. So the disks hold *more* at rest: the log still had 247 MB, though the hot state takes 66 MB of it. It goes a segment
and a renewal at a time, and an idle cluster renews nothing. Without the rest of the log, a reading takes 8.0 bytes with the runners' copies, and 4.7 without.

Two runs of a client that checks every bill, 2,000 meters for 40 days on five real nodes, had replicas wiped throughout, each as soon as `can_lose` allowed. That was 35 and 41 disks, with about 70 stripes, and every value was right.
When we deleted `cold` on four of five running nodes, the status named 15 lost stripes after 0.6 s. The runners wrote them again from their own pages, and `can_lose` was 2 after 1.5 s.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

Old readings are too large to write again at every change of the members, so *sealed* pages, which no longer change, do not count towards the floor. A cell's writer packs them into *stripes*, and its state then names only each page's stripe and offset.
Each member has a *slot* in the roster, and holds the fragment with that number of every stripe, so no join or drain shifts them. The code gives the same fragment however many slots there are (`protocol/stripe_fragment.rs`).

Each checkpoint has a *catalog* of the stripes that it and its history need. Who holds them is never stored. Instead, each run of a node tells the leader what it has synced
(`store/cold.rs`). A stripe is *covered* while k + f members hold it, among both the old and the new members during a change.

| Rule | Where, in `control/stripes` |
|---|---|
| A checkpoint names a new stripe only while it is covered. If that takes too long, the pages go into blobs, so cold state never stops checkpoints | `seals.rs`, and `take_in` in `mod.rs` |
| A member that lacks a stripe is a replica only while it is covered without it | `judgement.rs` |
| A change of the members begins and ends only once the new members cover every stripe. Only a join, or an eviction beside members that are given up, does without the silent | `are_handed_to` in `steps.rs` |
| Before a member leaves, the others *audit* their disks: they read all fragments and the log. Only those that have done so count | `audit.rs` |
| A founder puts a backup's sealed pages into stripes before the first checkpoint | `founding.rs` |
| Repair sends only what a member has not reported, the least covered first. The work goes round the members, as bulk, and in background jobs unless something waits for it | `repairs.rs` |
| A code that is too wide for the next members, or half as wide as they allow, is replaced under a new name | `recoding.rs` |
| A node deletes a fragment only if a saved catalog does not list it, and its name is below the *horizon*, which the leader moves past the names that it has given up | `Verdict` in `protocol/stripe.rs` |

## Left
- Nothing larger than this has run on real disks. The leader's work for 110,000 stripes is arithmetic: a pass over them for each checkpoint and, at most every 0.2 s, for each change of a listing.
- Repair fetches k fragments even where a runner has the pages.
- A member with no room drops what it is sent, and its repairs then hold a place in the window until they are late.
- While dead members keep the usual k out of reach, nothing is sealed, and new pages wait in blobs.
- Sweeping needs a checkpoint, and an idle cluster takes one a minute.
