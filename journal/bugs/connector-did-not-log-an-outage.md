# A connector did not log that the cluster was away

**Found by** a model tester of the connectors.

**How it showed.** No line came in 40 s.

**Cause.** Writers and sinks try again inside the client, in silence.

**Fix.** A wait for a batch or a wave is logged every 10 s.

**Cost.** None.

**Tests.** `tests/finds/connectors/cluster_outage_is_not_logged.py`.
