# A newer input never took over from a busy one

**Found by** a model tester of the fixes. 0.2.0 has it too.

**How it showed.** An MQTT input 20 ms from the cluster had not taken over after 30 s, while the older one took 200 messages a second. It logged nothing.

**Cause.** It read the writer's next `seq` and then wrote an empty batch with it. By then the older one had always used it.

**Fix.** After each lost attempt it claims four times as many numbers at once, up to 4,096. The first that is free stops the older one. It goes on only after it has
won the last number of an attempt.

**Cost.** Some more empty batches at a contested start.

**Test.** `tests/finds/connectors/newer_mqtt_input_never_takes_over.py`.
