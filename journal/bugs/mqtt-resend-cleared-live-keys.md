# A resend told consumers that live keys were gone

**Found by** a model tester.

**How it showed.** After restarts of the connector and then the broker, consumers lost an alarm that was on.

**Cause.** `{"keys":{}}` was resent with the present wave, and the keys with older ones or not at all.

**Fix.** A key is resent with the present wave whenever its own is before that of the message that stands for its signal. The waves come from the broker's list, so a resend that was cut short is finished by the next.

**Cost.** Those keys come once more.

**Tests.** `tests/finds/connectors/mqtt_resend_clears_live_keys.py`.
