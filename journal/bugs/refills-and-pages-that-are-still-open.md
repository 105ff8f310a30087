# Refills and pages: what is still open

None of these loses data or gives a wrong value.

## A full member drops repairs of old readings
**By reading.** It first deletes all history that no named sink is owed, and drops a fragment only if that leaves no room. To take it, the member would have to delete what is owed, or use the room that is kept for a checkpoint.
It does not count as a holder, and the leader sends the fragment again until it fits.

## A runner starts again with `page_lost`
**Found by** benchmarks and a model tester.

**Cause, by reading.** A runner evicts a page once a saved checkpoint has it. If it then lags while its twin saves the next checkpoint, in which that page is merged away, it asks in vain: the leader tells only the latest.
It starts from that checkpoint, which is ahead of it. A fix would have the leader keep the tops of earlier checkpoints.
