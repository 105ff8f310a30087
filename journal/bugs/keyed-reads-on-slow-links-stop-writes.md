# Keyed reads on slow links stop writes (open)

**Found by** a model tester of a record of clients' requests.

**How it shows.** Five nodes may each send 20 Mbit/s. Four readers each read one signal of 240,000 keys again and again. In 25 s there were 5 to 8 elections,
no write for 5.5 to 17 s, and nearly all reads got 503. With 100 Mbit/s and ten readers, some writers waited 10 to 25 s. At 1 Gbit/s nothing shows. 7880328 has it too.

**Cause,** by reading. A part of a snapshot is a whole signal, here some megabytes. It is a live message, so it needs no credit, fills the sockets, and stands in one channel
ahead of fragments, questions and answers. Both twins are pulled for the first part. The reads then time out, and their repeats add more.

**Test.** `record/keyed_reads_on_slow_links_stop_writes`.
