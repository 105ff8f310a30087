# The MQTT input counted the copies that a broker makes

**Found by** model testers of the connectors.

**How it showed.** With overlapping topics, or a topic that was widened in the file, every message counted twice. A repeat counted twice once its
source had become a `sum` source. Messages of a `$share` topic were all set aside.

**Cause.** A broker sends a copy for each subscription, and each copy went to all routes. A new graph was looked for only after a failure. A `$share`
prefix is not in a message's topic.

**Fix.** Each subscription has an identifier that is made from its filter, and a content counts as often as the busiest subscription has brought it.
The graph is checked on each connection and each second. `$share` is refused, and so are overlaps that matter on a broker without identifiers.

**Cost.** A subscription that an earlier release left behind has no identifier, so the first message of a connection may still count twice, as
`at_least_once` allows.

**Tests.** `crates/connect/src/mqtt/copies.rs`, and in `tests/finds/connectors/`: `mqtt_overlapping_topics_count_twice`,
`mqtt_widened_topic_counts_twice`, `mqtt_counts_repeats_after_merge_becomes_sum` and `mqtt_shared_subscription_sets_all_aside`.
