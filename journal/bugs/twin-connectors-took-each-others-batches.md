# Two inputs of one name took each other's equal batches for their own

**Found by** a model tester of the connectors. 0.2.0 has it too.

**How it showed.**
1. Two MQTT inputs of one name started at once, and a meter sent equal pulses. 31 of 60 counted. All were acknowledged, and both connectors ran on.
2. An input with a wrong field set all its messages aside. A mended one was started, and stopped. The broken one ran on.

**Cause.** A connector claims its writer's name with an empty batch, and relies on each `seq` being saved once. But an equal batch is a resend to the cluster, and gets the first one's receipt. So both won.

**Fix.** Each process draws a number, which its batches carry and their digests include. Another's batch is then refused, however alike. A batch without the number has the digest that it had.

**Cost.** A field in gRPC's `Updates`, and one more copy of each connector's batch on the node that takes it.

**Tests.** `a_saved_batch_is_known_whichever_of_its_sources_are_removed`, and in `tests/finds/connectors`: `mqtt_twins_lose_equal_messages.py` and `mended_mqtt_input_is_the_one_that_stops.py`.
