# Any number of writers' names

## The problem

A job that makes up a name for each run took one of a million places for good. Then every new writer was locked out. Long before that, the table was whole
in every checkpoint, and every new leader read it.

## A name cannot simply be forgotten

After a name is forgotten, a late copy of its first batch looks just like a new writer's first batch. No waiting time makes that safe, since a gateway may be
switched off for a year with a batch in its queue.

| option | outcome |
|---|---|
| Forget after some days | A late retry counts twice |
| A Bloom filter of forgotten names | It is safe, but refuses innocent names ever more often, and a writer that returns cannot count on |
| Keep a hash, the `seq` and the last receipt | Chosen. It is under 50 bytes a name, and over HTTP only the last batch can be outstanding |
| Names that end | They stay, as the only way to free all of it |

The hash has 128 bits. With 64, two of 100 million names would collide in one cluster of 4,000, and one of them would be told `already_saved`.

## Saving what changed

The 8,192 busiest writers stay in a hash map, so the usual batch costs what it did. The others rest in a tracked table. To save that table's chunks as blobs,
the leader would have to write blobs, and a new leader could answer nobody until it had fetched them. An ingest shard already is the table as a cell, with twins
and with checkpoints of what changed. So a cluster gets one shard when it has 16 times the busy writers, by an ordinary change of the program. The price is a second save for each write.
Below that size the leader's table is still whole in each checkpoint: up to about 5 MB of resting writers, and 10 MB if all busy ones have 64 receipts.

Whether an ended name is still known decides what a shard lets in, and history runs shards again. So the number of busy writers is stored in the table, and
waves of format 1 keep the old limit and put nobody to rest.

## Measured

Halvard's day on five processes of a busy machine, while 400 connections made up names. One run.

| | p99 | longest |
|---|---|---|
| no names | 34 ms | 43 ms |
| 990,000 names | 11 ms | 28 ms |
| a change of the graph, which took 0.4 s | 16 ms | 52 ms |
| the leader is killed | 44 ms | 111 ms |

No node held over 240 MB. At 1.2 million names new writers were still taken.
