# Kafka's input prefetched ten times too much

**Found by** a model tester.

**How it showed.** A backlog of small records in 64 partitions took 650 MB.

**Cause.** The library's limit counts only payloads, and a queue that is nearly full takes a whole fetch.

**Fix.** The number of records and the size of a fetch are limited too.

**Cost.** Smaller fetches from more than six partitions. Records that compress very well can still exceed it.

**Tests.** None in the project. The tester's script needs three million records.
