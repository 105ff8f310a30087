# The Kafka input ended without rights to a consumer group

**Found by** a model tester of the connectors.

**How it showed.** It ended at every start with `GroupAuthorizationFailed`, though it joins no group.

**Cause.** librdkafka looks for the group's coordinator in any case, and reports a refusal once (`rd_kafka_cgrp_handle_FindCoordinator`). Every such
error was taken for lost records.

**Fix.** That error is passed over. Errors about records now come on their partition's own queue.

**Cost.** None.

**Tests.** `tests/finds/connectors/kafka_input_ends_without_rights_to_a_group.py`.
