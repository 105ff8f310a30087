# A refill flooded slow links

**Found by** a model tester. An emptied disk of 20 MB was no replica after 60 s and 334 MB of traffic, on links of 10 Mbit/s.

**Cause.** A node always had 512 KiB of bulk in flight, which is 400 ms there, so leaders were deposed and nodes called down. Blocks, blobs and stripes were asked for again at fixed times, while the answer was still arriving.
A late repair of a stripe went to another member, who fetched it all again.

**Failed attempt.** Longer time-outs and smaller windows for stripes alone gave 341 MB and no replica.

**Fix.** The window shrinks when a peer answers while older bulk has yet to reach it. A peer that was only busy acknowledges all at once, and shrinks nothing.
A wait counts from the peer's last segment, for up to 30 s. A late worker is reminded. The refill now takes 30 s and 134 MB.

**Cost.** A worker that is up but cannot finish keeps a stripe for 8 s a megabyte, where it was 1 s. A dropped request waits while that peer sends other long messages.

**Tests.** `net::tests::bulk_fills_a_slow_link_but_no_queue_and_is_known_to_be_coming`, and `tests/finds/record/refill_floods_slow_links.py`.
