# A quiet sink that had reconnected stopped all writes

- **Found by** two model testers.
- **It showed** once the disks were full of history, though the sink had committed every frame. A Python sink needed no reconnection for that.
- **Cause:** a client resumes after its last sign of life. The next node knew the sink to be quiet only from there, which left a gap after its commit. The Python client takes every wave as a sign of life, and so passed for one that commits them all.
- **Fix:** the client says since when it has had no values: `quiet_after` over gRPC, a header over HTTP, and a second number in an `EventSource`'s id. Nodes of 0.4.0 ignore the first two, and never get the third.
- **Not built:** the node could replay the gap to see that it is quiet. That needs no new client, but may replay days of history at each reconnection.
- **Test:** `storage/quiet_sink_that_reconnects_stops_writes`, which also checks that a sink that owes a commit keeps its position.
