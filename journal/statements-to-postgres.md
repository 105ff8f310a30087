# A statement for each meter, through a connector

## The problem
Four million statements are to reach PostgreSQL within a minute. A month closes for all meters in one wave, and a wave is one transaction. So one process of the server does all the work.

Outputs already gave a row or a message for each key, but made a tree of JSON values of the whole wave first. An `[[in]]` without `key` wrote every meter to key 0 of a keyed source, and is now refused.

## What a row costs the server
PostgreSQL 15 with its default settings, 400,000 rows, processor time of its process in µs a row. The machine had a load of 60 to 110 on 32 threads, and equal runs differed by up to a third.

| Statement | new keys | known keys |
|---|---|---|
| only making the rows from their arrays | 1.4 | |
| `INSERT … ON CONFLICT`, keys in no order | 14.0 | |
| the same with rising keys, as it was | 9.4 | 8.2 to 10.6 |
| `UPDATE` with a look-up for each key | | 7.9 |
| `INSERT`, and `COPY` | 5.3, 4.9 | |
| `UPDATE` of a range of keys, by a hash join | | 3.5 |
| a range of limited length, then rows by `ctid`, so that one statement suits all waves | 8.0 | 4.9 to 6.6. A sparse wave took 20 in place of 11 |
| **a range, and an `INSERT` of the keys that it lacks** | 7.9 | 6.0 to 8.4 |
| `history` by `INSERT`, and by `COPY` | 5.2, 3.7 | |
| `history` and `ON CONFLICT` in one statement | 12.8 | 17.1 |
| **`history` and that range in one statement** | 10.7 | 9.7 to 10.1 |

A look-up mostly compares `numeric` keys, each of which the server copies first. `bigint` cannot hold all keys, and would change users' tables.
Ranges are used where a wave changes at least one key for each page of the table. Without hints the planner made one such statement take 57 µs a row, once it had statistics.

`COPY` was expected to be the answer. But the indexes cost the same either way, and the client library prepares a named statement for it, which the connector avoids for poolers' sake.
Several connections would divide the time, but a query could then see a part of a wave.

**The roofline** of these tables in one transaction is about 7 µs a row: 3.5 to update and 3.7 for the history. That is 29 s for four million.

## Measured
`tests/connectors/benchmark_out.py`, one run each, from the write of a new price until the last statement has arrived. So it includes the cluster's work.
Three nodes, the server and the connector shared 4 threads of a machine with a load of 100 to 300, without link-time optimisation.

| PostgreSQL with `history`, in s | snapshot | wave | wave with a kill | the connector's memory, MB |
|---|---|---|---|---|
| 400,000, by `ON CONFLICT` | 10.2 | 8.7 | 12.8 | 285 |
| 400,000, by ranges | 7.2 | 6.8 | 7.3 | 328 |
| 1,000,000, by ranges | 18.2 | 17.5 | 16.0 | 460 |

Every statement was there once. At that rate four million take 70 s, so **the target was not shown**. A run of that size was stopped for lack of disk: the cluster took 6 GB of it and 10 GB of memory.

| A second | before | after | The bound |
|---|---|---|---|
| MQTT out, statements | 17,000 | 33,000 | mosquitto takes 20 messages at a time. The connector's share fell from 38 µs to 9 |
| Kafka out, statements | 14,000 | 13,000 | Tansu, in a debug build. The connector's own thread takes 2 to 6 µs |
| MQTT in, 96 readings of a meter to a message | 242,000 | 360,000 | the connector, at 2 µs a reading, with a flat profile |
| MQTT in, one reading to a message | 71,000 | 77,000 | a client that only reads gets 144,000 to 185,000 |
| Kafka in, 96 to a record | 147,000 | 158,000 | such a client gets 250,000 |
| Kafka in, one to a record | 72,000 | 88,000 | such a client gets 141,000 |

MQTT's output had the worst gap. Three quarters of its time went to the library's queue, which is searched anew after each packet. It now gets no more messages than may be in flight.

## Left open
- A sink holds a whole wave. Handing out its parts would let the server begin while the cluster is still sending.
- A backlog in Kafka is sorted by time. With more meters than a batch has readings, it makes no series.
