# Pages on disk

## The problem
Every page of every series lay in memory on two nodes, and a new runner, a replay, a backup and a restore each held a whole state once or twice more. 40,000 meters over 430 days are 3 GB of pages, and the
target for a node is 400 MB. [Cold pages](cold-pages.md) designed the steps. This entry has steps 1, 2 and 10 as they were built, which differ from that design in four places.

## A job waits for its page
The design had a miss discard the job, fetch the page, and start the runner again from its checkpoint, with a look-ahead to make that rare. We dropped it on paper:

- A month's repricing on a new runner misses hundreds of pages, and would start again for each.
- A wave that needs more pages than the cache holds would never end.
- The look-ahead would have to know which pages each kind reads, and the engine knows no kinds.

Jobs already run on threads of their own, so one can simply block while the node fetches. The worry was the simulator, which runs a job in one piece. But a job is pure. So the simulator gives it the page at once,
from a list of all that were ever made, and holds the job's outcome back until the node has really fetched that page, by the real messages. Threads in lockstep or coroutines would have done the same, at a cost for every job.

Only a page that cannot be had at all discards the job. That unwinds, with a payload which the reactors' guard passes on, and a flag in case an author catches it.
Going on with an empty page would spare the unwinding, but the engine would then run on facts that contradict its heads.

Two things on a real node needed care. The watchdog stops a thread by a signal, which must not find it holding the cache's lock, so the stop is put off until the read is over.
And a waiting job must not take the thread that joins the blob which it waits for, so waiting threads do not count against the pool.

## Finding a page by its hash
A page's place changes when blobs are renewed or a stripe is repacked, and only the twin that wrote a checkpoint knows the new places.

| option | why it lost |
|---|---|
| each page carries its place | it goes stale, and mending it is a pass over all pages at each checkpoint |
| the leader sends each runner its cell's state at each checkpoint | 512 messages of kilobytes each time, for misses that hardly happen |
| a miss asks the twin's cache | the twin may be gone or as short of room, so the other way is needed as well |

A page names only its *home*: the tops of the states that it was opened from, and for a runner its cell. The first miss reads those heads, and asks the leader if they lack the page or have expired. With no misses it costs nothing.

**Which pages may leave memory?** The first plan went through the chunks of a saved state. But equal pages are one chunk there, and the other copies would have stayed for ever. So each job reports the pages that it has made.
One that was made by a checkpoint's wave and is still alive is in that checkpoint.

Any page of 2 KiB may leave, and not only the sealed. History that comes meter by meter never finishes a day, and a steady dial's full page can be under the 16 KiB below which the saver packs chunks together.

## Archives carry chunks
An archive was the log from a checkpoint's floor, with the blobs in it. Stripes are in no block, so it had to change anyway. It now has each chunk once, by its hash. That one change gives three things:

- **A backup adds to another** by leaving out its hashes.
- **A slow backup needs no pin.** The design had it pin its checkpoint. But the history is short just when the disks are full, and a pin would then refuse writes for a backup's sake.
  Instead it changes to a later checkpoint, and sends what it has not sent. Pages go first, since they recur. A reader that is slower than the hot state changes still fails, after nine tries.
- **A restore leaves pages in the file,** and reads them as it deposits them.

The reader holds the cursor, so the node keeps nothing between two pages of an archive, as before.

## The cache on disk
It has a file for each page, named by its hash, and the worker threads use it directly. The design's file for each stripe would not have served the pages that are still in blobs. Nothing is synced, and every read is checked.
It owns no room: what it takes counts as free, and it shrinks so as never to take more than it leaves.

## Measurements
All are single runs on four cores of a machine under a load of 50 to 150, so **trust the bytes, and the times only roughly**.

**One engine** (`bills_by_key 4000 8 430`, with a correction of any age for one meter in four each day). This was before the merging of late runs below.

| day | pages | a meter's bytes in pages | resident | saved besides, in `dial` and `invoice` |
|---|---|---|---|---|
| 25 | 631 | 3,392 | 8,374 | 163 and 98 |
| 100 | 2,543 | 13,582 | 8,693 | 268 and 185 |
| 430 | 10,959 | 58,479 | 10,740 | 603 and 324 |

So a further page costs under 1 kB of memory. A long run saves its pages' bounds in a chunk of its own, so all roots together grow by 17 bytes a page.

**Five nodes, 8,000 meters and 430 days** (`bench --national`, 330 million readings, every key right). A node has about 240 MB of pages.

| | |
|---|---|
| a node's resident memory at the end of the load | **430 to 710 MB** |
| the same after a restart of all, which served again in 0.6 s | 160 to 230 MB |
| both runners of four cells are killed | a fresh read after 0.2 s. The pages followed at 13 MB a second, in 240 to 275 MB of memory |
| a backup of 582 MB | 3.6 s, and under 90 MB in the command. One that added to it at once had 37 kB |
| a restore on three nodes | 4.4 s, and 215 MB at most on the founder |

**The target of 400 MB is missed while history is loaded, and the deep size was not run.** What is alive is far less: a heap profile of one node with 2,000 meters had 104 MB, of which 25 were the cache and 42 were
the room that one wave of 430 days' prices had left in each engine. That room is now given back. Most of the rest is the allocator's: on two idle nodes, `mi_collect` in every thread took 226 MB to 96, and 326 to 224.
We tried calling it once a second in the busy threads, with a purge every 10 s. The one run of that was on a saturated disk and took 500 to 830 MB, so it shows nothing, and the change is not in. That is the next thing to try.
A runner that lags also holds its backlog of frames, which once reached 550 MB.

**Late runs.** Loaders of unlike pace left each day with several small runs, whose pages are too small to leave memory. A day at rest now merges them. The hot state at that size fell from 113 MB to 17, but the stripes grew
from 534 MB to 808, with pages that were sealed and then merged. The newest days now stay out of stripes while such a merge is due. That has no clean measurement yet.

**Small caches.** The [outside checker](keyed-readings-on-the-way.md) `check.py --faults` with 2,000 meters and 40 days is right with 1 MB in memory and 1 MB on disk, for about 14 MB of pages.

## Wrong guesses
- **A replay can do without its newest pages at first.** Two regressions went past 2 s, with a round trip for each small blob. The newest pages now come with the hot state, up to an eighth of `page_memory_bytes`.
- **A miss may fetch its whole blob or stripe.** With small caches a repricing goes through a key's days, and had lost the first page when the next key came. A page of a stripe is now fetched alone, and a job keeps what it has fetched.
  But the first stall of `check.py` that we blamed on this was more likely the pricing of shuffled days, which a later profile showed and which was mended apart.
- **A job may wait for its own disk.** A stalled disk then stalled a sink (seed 800000046). After 200 ms the node now does without that disk.
- **The 2 s hold with any cache.** With `page_disk_bytes` of a few pages, each page costs a round trip, and seeds 800000068 and 800000070 had late replays. The simulator now excuses those fetches, only under that setting and for 5 s at most.

## Fewer round trips
In `checks/run-keyed`, the sum of all bills was up to 15 s late while disks were wiped as fast as `can_lose` allowed. We suspected the busy disk, late warming, cold runners that replace warm ones, and `can_lose` itself.
None of those had to change. These are single runs on four cores, with the data in memory unless it says otherwise.

| faults | build | the sum's longest wait |
|---|---|---|
| none | release, on shared cores | 0.32 s |
| only the folders `pages` are deleted | the same | 6.2 s |
| disks are wiped too | the same | 15 s |
| the same | debug, on its own cores | 6.2 s |
| the same | debug, with all the changes here | **0.84 s** |
| the same and full disks, on an idle real disk | the same | **0.70 s** |

The profile was led by the decoding of stripes: the cache [counted on the deleted pages](bugs/a-cache-counted-on-pages-that-were-deleted.md).

A node without room on disk had the opposite fault, and fetched each page alone.

| option | |
|---|---|
| fetch a wave's pages at once | a job learns of its next page only when it has the last |
| always fetch whole stripes | tried above: scattered corrections would each cost 8 MiB |
| **each round trip earns the job 256 KiB of neighbours,** up to half of what it can hold | so many bytes take about as long as a round trip, so a wrong guess at most doubles the wait |

With that, no sink is late in 40 seeds of `pages-after-a-restart.toml`, and the longest wait is 1.55 s.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

Only jobs read pages, and a job may block. It asks the driver's `PageStore`, which has a cache in memory and one on disk, and checks each page by its hash. For a few readings it reads and checks only their 4 KB. On a miss, the driver asks the node, which finds
the page in the states that it came from or in its cell's latest checkpoint, and fetches it (`store/page_fetch.rs`). The watchdog counts none of that wait, and another thread takes the waiting one's place.
Neighbouring pages come along, and are written to disk behind the job. Without room there, the job holds them itself, and gets more of them the more round trips it has made.

A page that cannot be fetched unwinds the whole job, past the guard that turns a reactor's panic into a value. The job then has no result, so a runner starts again, and a request is refused.

## Left
- Tables stay in memory, and so do the amounts that a user's kind with `per` has told, which grow with its readings.
- A restore holds the hot state on its founder, and an offline replay the pages that it makes.
- A page in a blob still costs the whole blob.
- On a saturated disk, runners started again 39 times in one load, for pages that they could not get. The values were right, and the cause was not traced. Likely they lagged, and the disk had not taken pages that the latest checkpoint no longer had.
