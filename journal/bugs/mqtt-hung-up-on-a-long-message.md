# A long MQTT message jammed a slow link

**Found by** a model tester of the fixes. 0.2.0 has it too.

**How it showed.** A message of 1 MB at 256 kbit/s never arrived, and nothing behind it did.

**Cause.** The answer to the connector's ping waited behind the message. The library hung up at the next ping, and the broker began with that message again.

**Fix.** Any byte from the broker is a sign of life. The connector hangs up only if none came from one ping to the next.

**Cost.** None was measured. The input's socket now acknowledges at once, as the output's did, which is one more system call for each read.

**Test.** `tests/finds/connectors/mqtt_large_message_jams_a_slow_link.py`.
