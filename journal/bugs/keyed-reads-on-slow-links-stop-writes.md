# Keyed reads on slow links stopped writes

**Found by** a model tester of a record of clients' requests.

**How it shows.** Five nodes may each send 20 Mbit/s. Four readers each read one signal of 240,000 keys again and again. In 25 s there were 5 to 8 elections,
no write for 5.5 to 17 s, and nearly all reads got 503. With 100 Mbit/s and ten readers, some writers waited 10 to 25 s. At 1 Gbit/s nothing shows. 0.2.0 has it too.

**Cause.** A part of a snapshot is a whole signal, here some megabytes. It was a live message, so it needed no credit, filled the sockets, and stood in one channel
ahead of fragments, questions and answers. Both twins are pulled for the first part. The reads then timed out, and their repeats added more.

**Fix.** Parts are bulk: they wait for credit, and heartbeats and waves pass them. No order is lost, since a watch pulls what follows a part only once it has that part.
While bulk for the reader's node has waited a second, a part stays with its snapshot, and ends with it if the reader gives up. A deposit of state follows the same rule.

Measured for 20 s each, on a machine that was overloaded by other work:

| Links, readers | Version | Runs | Elections | Longest without a write on a node | Reads that got 200 |
|---|---|---|---|---|---|
| 20 Mbit/s, 4 | before | 1 | 5 | 19.7 s | 2 of 441 |
| | after | 8 | one in each of two runs | 5.3 s once, else 1.1 s | 257 of 328 |
| 100 Mbit/s, 10 | before | 1 | 0 | 4.5 s | 72 of 73 |
| | after | 2 | 0 | 0.6 s | all 256 |

**Cost.** Parts share the bulk channel with programs, states and frames that catch up. Each may wait for the other, and a large keyed read gets 503 while that channel stays seconds behind.

**The elections that were left** were put down to the least credit of 512 KiB. They went with [another fix](slow-links-cause-elections.md), which leaves the credit alone: none in 4 runs, and no wait over 0.4 s.
A part is still a whole signal, and both twins still send the first.

**Tests.** `parts_wait_for_credit_and_do_not_pile_up_for_a_slow_link` in `dataflow/snapshots.rs`, and `record/keyed_reads_on_slow_links_stop_writes`.
