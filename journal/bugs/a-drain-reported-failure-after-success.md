# `drain` reported a failure though the node had left

- **Found by** a model tester, who drained two nodes just after a pause of all.
- **Cause:** while no node was ready, the command sent only the name. Its repeat then met a cluster in which no node had that name.
- **Fix:** it waits up to 15 s for a node that hears the leader, and sends the id that this one tells. Stalled outputs no longer keep it from that.
- **Test:** `late_copies::a_drain_that_begins_in_an_election_names_the_id_of_its_node`.
