# A change that the MQTT broker refused once was overtaken

**Found by** a model tester of the connectors.

**How it showed.** Waves 15, 13, 15 came, so consumers dropped the alarm.

**Cause.** A whole run was sent before any answer was read.

**Fix.** A change waits for the answer to the one before it on its topic, and a change that clears keys for all of its signal. No resend can mend the
order afterwards, since consumers have then passed that wave.

**Cost.** A signal that changes more often than once in a round trip to the broker makes the output fall behind.

**Tests.** `tests/finds/connectors/mqtt_refused_change_is_overtaken.py`.
