# A primary stranded itself

**Found by** running `record/writer_starves_with_shards_on_slow_links` on a busy machine.

**How it showed.** Beside bulk writers on links of 20 Mbit/s, a small write waited over 5 s in 5 of 16 runs, and once 22 s. The median of the runs' longest waits was 4.1 s.

**Cause.** A primary aimed at a queue of 0.3 s on its links, and never allowed less than 512 KiB. That is longer than a blob's patience, and with some jitter it passed the 0.8 s after which a primary reports that it is stranded.
Its cells then moved, and their replays and the refills took the same links.

**Fix.** The aim is 0.1 s, and links that have proved narrow get as little as 64 KiB. A lower floor alone left the queue as it was, and so did a shorter aim alone, since the floor's queue was taken for distance.

**Result.** In 16 runs, four at a time on four busy cores, the median is 2.3 s. No fewer large batches are saved. **Two runs still took 7 s, and one 5.0 s, so the bug stays open.** Those were not traced.
One known part: with shards, a region that is 1 s behind refuses small batches along with the large ones that put it there.

**Tests.** `valve::tests::links_are_kept_full_at_any_distance_with_a_short_queue`, and the script.
