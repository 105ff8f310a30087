# An MQTT connector took new messages for copies, and dropped them

**Found by** a model tester of the fixes. Earlier fixes of this release caused both.

**How it showed.**
1. 60,000 readings waited in the session of a connector of 0.2.0, and another device published with QoS 0. After the upgrade 16,384 counted. The rest were acknowledged, and not saved or listed.
2. The broker's session was ended, the connector restarted, and a gateway sent 100 readings again that had been set aside. None counted.

**Cause.**
1. Once a numbered subscription had brought a message, each without a number passed for a copy. But QoS 0 overtakes the queue.
2. A new session numbers its packets from 1 again. The hashes of the old session's packets were kept, and matched on the next connection.

**Fix.**
1. A message without a number is a copy only if a numbered subscription has brought the same content. QoS 0 tells nothing about the queue.
2. The hashes are cleared when the broker has no session, before the connector subscribes.

That [left a gap](mqtt-dropped-a-replay-after-an-unheard-session.md).

**Tests.** `an_unnumbered_backlog_counts_whatever_overtakes_it`, and in `tests/finds/connectors`: `mqtt_upgrade_drops_the_backlog.py` and `mqtt_replay_after_new_session_is_dropped.py`.
