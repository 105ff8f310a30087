# A wrong timestamp lets an older undated value win (open)

**Found by** reading the manual's own caveats.

**How it showed.** Two values of one source waited in two partitions, and the older stood.

**Cause.** Timestamps are all that orders two partitions.

**Fix.** None is possible. An older value from a fast clock leaves the same logs as a newer one from a right clock, so any rule fails one of the two. Setting both aside, as for dated rivals, would leave every producer without keys with no level at all. A key for each meter, or `LogAppendTime`, supplies the order.

**Cost.** None.

**Tests.** `connectors/kafka_wrong_timestamp_lets_an_older_value_win` is expected to fail.
