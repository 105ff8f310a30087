# A running Kafka input did not notice that its topic became compacted

**Found by** a model tester of the fixes, in the code.

**How it showed.** After `cleanup.policy` was set to `compact`, the input ran on. Kafka may then delete records that it has not read.

**Cause.** It asked for the policy only at its start.

**Fix.** It asks at each session and every 10 s, also within a backlog. If the broker does not tell, its last word holds.

**What is left.** Records that are compacted within those 10 s, or under a policy that is set and taken back while the connector is stopped, go unseen.

**Cost.** One more connection, and a request every 10 s, for which reading waits.

**Test.** `test_a_topic_that_becomes_compacted_stops_it` in `tests/connectors/test_kafka.py`.
