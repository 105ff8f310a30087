# The MQTT output reconnected without end

**Found by** a model tester.

**How it showed.** It sent nothing to a broker that gives a user one connection, or once a name had 250 slashes.

**Cause.** The connection that lists retained messages displaced the other. And mosquitto hangs up on a topic of over 201 levels.

**Fix.** After a connection that broke during a listing, the list is fetched first. A value with so deep a topic is set aside.

**Cost.** Such a broker costs one more connection and about a second. The limit on levels holds for all brokers.

**Tests.** `tests/finds/connectors/mqtt_output_displaces_itself.py` and `mqtt_deep_name_jams_the_output.py`.
