# Connectors

## The problem
An operator's readings arrive by MQTT or Kafka, and the results are wanted in PostgreSQL. Each pilot wrote those bridges by hand, and a bridge
that is killed between two systems loses or repeats a reading unless it is built for that.

## Where Kafka's offsets live
They must be saved in the same batch as the updates.

| Option | Verdict |
|---|---|
| The writer's `seq` is the offset, or gives it | Offsets have gaps, and a retry cuts its batches elsewhere. `import` halves its batches until it finds the old cut, which needs input that never changes; a compacted topic does |
| A new field in each batch, kept in the deduplication table | Nothing to add to the graph. But it changes the wire, the stored batch and the checkpoint for one client's sake. Not built |
| The consumer group's offsets, with the `seq` in their metadata | Two commits, and a restored backup would not take the offsets back with it |
| **A source for each partition** | No change to the core. Backups, tokens, `read` and `write` work on offsets at no cost. The price: the user adds a line to the graph for each partition |

The first sketch had a writer for each partition, with 64 batches under way. That is wrong. If a successor takes `seq` n, the dead process's n is
refused, but its n + 1 is then next in line and is saved, with a hole before it. With one batch under way, `seq` is a compare-and-swap. Large batches
make up for the round trip, so one writer for all partitions was enough.

The second sketch asked for the next `seq` and then read the offsets. Nothing promises that the answer counts only saved batches, so the read might be older than the number.
Now the connector first saves an empty batch, and reads after its receipt.

## MQTT
- A packet number is reused, so an acknowledgement that is queued across a reconnection could settle another message. Each connection gets a new client.
- A new client has no local session, and the library then either refuses the broker's session or refuses to subscribe in it. A connector that was killed between
  CONNECT and SUBSCRIBE would never hear anything. Hence the store that always loads an empty session.
- Version 5 lets the client set its window. With 3.1.1, mosquitto's 20 messages in flight and a save of 20 ms would allow 1,000 a second.
- We state no largest packet, since a broker drops what is larger without a word.
- Undated readings and `sum` sources would count a repeat, so they are refused unless the file says that this is harmless.

## Smaller choices
- **Setting aside** goes to a local file. A topic for dead letters needs further rights on the broker, and is one more thing that can refuse a message.
  The counter is a source, so Kafka's count is exact and the graph can raise an alarm on it.
- **A bad value** would make the cluster refuse its whole batch. Halving the batch until the culprit is alone costs a dozen round trips each, so the connector asks the type itself.
- **A changed graph.** At first only an unknown name made the connector look for a newer graph. A source that had become a float then had its 1.5 set aside for ever.
  Now any message does, before it is set aside, at the cost of resolving one name.
- **Keyed outputs** carry only the keys that changed, so the last value is not the present one, and neither a retained message nor a row could hold it. Each key gets its own.
- **PostgreSQL's position** is its own row, and the named sink only keeps history. A named subscription starts at the later of the two, which would skip waves after the database was restored.

## Speed
`tests/connectors/benchmark.py`, release build, three nodes and the broker on one machine of 32 cores.

Others kept that machine's load between 50 and 140, so these are low and noisy. Readings a second, in three runs unless it says otherwise:

| Input | Readings in a message | The connector | A client that only reads |
|---|---|---|---|
| Kafka | 1 | 204,000 to 250,000 | 258,000 to 325,000 |
| Kafka | 100 | 236,000 to 260,000 | 317,000 to 334,000 |
| MQTT | 100 | 294,000 to 334,000 | 3.5 to 4.5 million |
| MQTT, as first written (five runs) | 1 | 42,000 to 65,000 | 85,000 to 93,000 |
| with the library's tables cut from 65,535 to 256 (five runs) | 1 | 58,000 to 95,000 | 77,000 to 110,000 |
| and the session store taken away after CONNACK | 1 | 119,000 to 138,000 | 90,000 to 102,000 |

A first run of only 200,000 single readings gave 154,000 a second, and we took the broker for the limit. At 500,000 it was a third of that, and the profile showed
the library copying its session for our empty store at each acknowledgement. It still sends each in a write of its own.

Each message is parsed into a JSON tree, and parsing does not overlap with saving. Those are the next things to change.

Once Kafka's input worked in rounds, it was measured again: three runs each, a release build without link-time optimisation, and three nodes and the broker on four cores of a busy machine.

| Arguments | Readings in a message | The connector | A client that only reads the backlog |
|---|---|---|---|
| `kafka` | 1 | 117,000 to 140,000 | 274,000 to 331,000 |
| `kafka --size 100` | 100 | 138,000 to 170,000 | 333,000 to 337,000 |
| `mqtt --readings 500000` | 1 | 100,000 to 110,000 | 139,000 to 170,000 |
| `mqtt --size 100` | 100 | 220,000 to 276,000 | 6.0 to 6.1 million |

Kafka's input reads a whole round before it saves any of it, so the two times add up.

## Can the tests fail?
Three faults were planted by hand, and each failed its test of 20 kills: acknowledging MQTT before the save, writing Kafka's offsets in a batch of their own, and committing
PostgreSQL's wave before its rows.

## What the servers could not show
Tansu 0.6.0 takes a certificate and does not use it, so stunnel stands before it. It has no working transactions and cannot add partitions.
Against librdkafka's mock of three brokers, by hand: records packed with zstd counted exactly, and records that expired unread stopped the connector, both while it ran and at its next start.

Deleting a topic under a running consumer crashed librdkafka 2.16 with Tansu, in `rd_kafka_metadata_update_op`, twice of two tries. That is a kill like any other to the totals. We did not look further.
