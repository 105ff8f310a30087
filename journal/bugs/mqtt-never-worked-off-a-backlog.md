# The MQTT input never worked off a backlog of over 64 MiB

**Found by** a model tester of the connectors.

**How it showed.** The broker dropped it again and again, and sent the same messages.

**Cause.** Room and acknowledgements came only after all that waited was saved, and without room no ping went out.

**Fix.** Each batch is acknowledged, and frees its room, when it is saved.

**Cost.** None.

**Tests.** `tests/finds/connectors/mqtt_never_works_off_large_backlog.py`.
