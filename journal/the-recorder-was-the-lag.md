# The recorder was the lag

## The problem
The timed promise check failed in two of three runs on one machine: the sinks of `*` fell behind steadily, up to 6.3 s, while a narrower sink stayed within 0.4 s.
All clients' threads wrote the record under one lock, a line for each system call, and took the time only once they had the lock.

## The experiment
The same program (0.3.0), three cores of a busy machine, and 0.25 ms added to each write of the record that reaches the kernel. Three alternating runs of the short case:

| recorder | the Rust sink's longest wait, s | batches judged |
|---|---|---|
| writes under the lock | 2.40, 4.85, 1.81 | 1,382 to 2,294 |
| writes on a thread of its own, a megabyte at a time | 0.07, 0.16, 0.08 | 7,592 to 8,154 |

So the lock also held the writers back, and the check now has over three times the load in that case. Its limits, faults and seed are as they were.

## The option that lost
Stamping each frame as it leaves the child's pipe also ends the lag. But receipts would still be stamped late, which shortens the measured waits and so favours the product.
