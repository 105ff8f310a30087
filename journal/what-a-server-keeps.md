# What a server keeps between two connections

The outputs assumed that a server keeps what it was told. Model testers showed three failures of that kind, and a reading of the code suggested five more. We tried each on 0.3.0 first.

| Assumption | On 0.3.0 | Now |
|---|---|---|
| A broker retains what it acknowledged | After a crash of mosquitto, an alarm that was on showed as off | Each connection compares the broker's list with a snapshot |
| That list is whole | For a user who may only write, 10 of 10 removed signals stayed. With `max_queued_messages 1000` and 80,000 topics, mosquitto 2.0.11 lost none, so that case did not reproduce | `--from-snapshot` stops if the list lacks what was just sent, and any later start erases |
| A session lasts as long as was asked | A stand-in granted a day, and nothing was said | It stops until the file accepts the limit |
| The library reads every packet | Two identifiers and then a short property put `\x01\x01` before the payload. Its next version has the same line | The stray properties are taken off |
| A key keeps its partition | 14 of 20 keys moved when a stand-in's topic grew from 2 to 3 | The note keeps the number of partitions |
| Kafka remembers a producer | A stand-in that had forgotten it ended with 0, 1, 3 for 0, 1, 2, 3 | Each run of waves first writes to a partition with no key twice |
| A PostgreSQL session is ours | Behind PgBouncer, rows were lost or went to another schema | `SET LOCAL` and unnamed statements |
| A table needs no key | A publication jammed the output | A column `id` |

## Restating retained values
Sending everything on each connection is simplest, but a consumer that goes by `wave` would see every value again after each broken link. So only what the broker lacks is sent, with its first wave if this process knows it.
Listing takes at least a second, since MQTT does not mark the end. Changes do not wait for it: a topic that had a message over this connection is left alone, and for the others the snapshot still holds.

## A refusal and then a hang-up
Debian's mosquitto 2.0.11 refuses a denied message and then closes the connection. When both arrived together, the output saw only the broken connection, and tried again for ever: in 3 runs of 6.
It now reads the answers that came before the break.

## The primary key
`key` is null for a plain signal, so it cannot be in one. `REPLICA IDENTITY FULL` needs no column, but a subscriber cannot compare `json`.
Adding a column rewrites `history`, which may be huge, so old tables get it only when a publication needs it.
