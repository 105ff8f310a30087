# A change that the MQTT broker refused once was overtaken

**Found by** a model tester of the connectors.

**How it showed.** Waves 15, 13, 15 came, so consumers dropped the alarm.

**Cause.** A whole run was sent before any answer was read.

**Fix.** A change waits for the answer to the one before it on its topic, and a change that clears keys for all of its signal. No resend can mend the
order afterwards, since consumers have then passed that wave.

**A first attempt** took 19.6 s for 500 waves, where the release took 0.1 s. The tests' mosquitto has `set_tcp_nodelay`, which hid it: without that,
each answer waits for a delayed acknowledgement of TCP. The socket now acknowledges at once, and they take 0.16 s.

**Cost.** A signal that changes more often than once in a round trip to the broker makes the output fall behind.

**Tests.** `tests/finds/connectors/mqtt_refused_change_is_overtaken.py`, and `mqtt_output_crawls_behind_a_default_broker.py`.
