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
