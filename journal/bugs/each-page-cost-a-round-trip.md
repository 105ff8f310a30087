# Without room on disk, each page cost a round trip

- **Found by** the simulator, with small caches. The part about slow disks was found by reading.
- **It showed** as sinks that were over 2 s late on long links.
- **Cause:** a page's neighbours came with it only if the disk had room for them. A disk that took over 200 ms to write them counted as having none, and pages that left memory in that time were dropped.
  Small blobs always came one by one.
- **Fix:** a job [reads ahead](../pages-on-disk.md#fewer-round-trips) into its own memory, and small blobs come together. A thread writes pages behind the jobs, and they can be read while they wait.
- **Cost:** up to 32 MiB for pages that wait for the disk. A job without room may fetch 256 KiB in vain for each miss, and 16 MiB in all.
- **Tests:** `store::page_fetch::tests`, `pages::tests::pages_wait_for_a_disk_that_hangs_in_a_bounded_backlog`, and `excuses::no_sink_is_late_behind_small_caches`.
