# Between the client and the core

## The problem
At 60 million updates a second in batches of 50, a cluster takes 1.2 million batches a second. The first gRPC server made
each batch a request of its own, with a channel, a lock, a map entry and a future. Offered 20 million updates a second,
five nodes served 6.4 million, with a p99 of 13 s.

All figures here are of five nodes and the benchmark together on 12 cores of a 32-core virtual machine, whose other cores
were compiling and simulating. The same run varied by a factor of two or more with that load, and the core and the engine
were being tuned in the same hour. So they are single runs that show a direction. Shares of a profile are the firmer evidence.

## Writes
| Change | Before | After |
|---|---|---|
| A message's batches are one request. A batch is encoded once on the client, and decoded into reused memory | 6.4 M/s served of 20 | 10 M/s at p99 37 ms; with the core's new packing too, 20 M/s at p99 41 ms |
| Columns of ints skip the check of each value | the intake's loop 9.8% of the profile | 2.4%, and 0.6% in a new function |
| One pass to encode a batch, in place of the generated code's three | 5.8% | 2.9% |
| The benchmark sends once a millisecond above 12,000 batches a second, and a client writes to at most 8 nodes | | not measured alone |
| Over HTTP, writers for 20 ms of traffic instead of 500 ms | 1.8 M/s of 2, p99 2 s, 220,000 connections lost | 2 M/s, p99 53 ms, none lost |

The last was the benchmark's own fault. Each late batch opened a connection, which made the next one later.

The generated decoder stays. It is about 4% of the profile, on threads that have room, and a second parser of clients'
bytes is a risk. What limits the rate now is the engine's work for each update (29 to 33% of the profile), and the
leader's own thread, whose largest costs are fresh pages and copies.

## Overload
Each writer halved its own window and backed off. With thousands of writers that is unfair: new batches of lucky writers
took the room, and the unlucky were refused again and again.

| Offered several times the capacity, from writers that drop | p99 | longest |
|---|---|---|
| a window for each writer | 5.8 s | 10.4 s |
| also one limit for the whole pool, and a writer's window doubles with each saved batch | 1.2 s | 4.5 s |

At twice the capacity (40 M/s for 25 s) the second serves 17 to 25 million in each second, the longest wait is 1.2 s, and
the nodes' memory stays between 2.9 and 3.6 GB. Latency is back to 3 ms in the second second after.

One run at 20 M/s for 30 s served only 6 million, with nodes and benchmark both nearly idle, and so did the overload run
straight after it. Repeating both gave 20 million. We suspect another load on those cores, and did not prove it.

## A thousand sinks
A frame is encoded once, but each sink still costs a write on the node and a read on the client. The storm makes 1,500
waves a second, so 1,000 sinks want 1.5 million writes a second. Now a sink that has caught up rests, and its next frames
share a write.

| Rest, for each sink of the node | p99 of the sink that has a thread to itself | p99 of the others, 125 to a thread |
|---|---|---|
| none | 14 ms | 47 ms |
| 25 µs, minutes later | 14 ms | 36 ms |
| 25 µs, on a busier machine | 26 ms | 114 ms |
| 75 µs, straight before and after that | 33 and 30 ms | 122 and 137 ms |

The gain is within the noise. We kept 25 µs because it bounds a node's writes. A longer rest failed: what is left seems to
be the work for each frame, about 3 µs in the benchmark alone, and not for each write. Several frames to a message, or
fewer waves while there are many sinks, are untried.

A sink that stops reading changes nothing: p99 177 ms with it and 160 without in one pair of runs, 129 and 170 in another.
But a thousand reading sinks saturate these 12 cores, and are far slower than one sink alone (5 ms). We guessed that the
benchmark's hashing and timers for each frame were the cost. Removing them gained nothing that we could see.

## The benchmark at scale
Keeping every receipt until the end costs 24 bytes a batch, and needs all of them in one process. A batch lands after
every wave that was saved before it was first sent. So each sending thread can say which waves are complete, and the check
can follow as a stream. That one design serves an hour's run and generators on other machines. In a run of 200 s the
benchmark stayed at 46 to 48 MB.

Files from each generator, merged afterwards, were the alternative. They need a shared start time, clocks that agree, and
a copying step. A socket gives the start and the clocks' offsets for free.

At 4.6 million signals, one read of all values never finished, and asking a second node after 350 ms made it worse. The
values are now read in pages of 100,000, each checked at its own wave: 11 s in all. The oracle merges sources by range and
works out reactors by level, on all cores. It checked 60 million updates on that graph in 16 s.
