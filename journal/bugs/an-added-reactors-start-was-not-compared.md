# An added reactor's start was not compared

**Found by** a model tester.

**How it showed.** An edit added a user's plain reactor that dropped a minus sign on the leader's node. A sink got 5 for -5 and a false alarm, and nothing was quarantined.

**Cause.** Only the leader starts the plain signals that an edit adds. Its result went into the checkpoint, so all three runners voted for the same copy of it.

**Fix.** The patch of a cell has a `Start` for each such reactor: its inputs' values, and a hash of its first value and state (`program/starts.rs`). Each runner repeats the start in the first wave.
One that gets another hash casts a ballot that no copy agrees with. The usual rules then quarantine the reactor from that wave, or a few waves later if two others have borne the leader out. Version 4 is unchanged.

**Ruled out, by reading.**

- To let each runner go on from its own start. The reactor's readers have started from the leader's value, some in other cells.
- To give up without a ballot. The leader's own runner would wait for ballots for ever, and the verdict for that runner.
- To refuse the edit unless a second node gets the same result. That would cover migrations too, but needs another round of messages in the hold, and there was no time to test it.

**Cost.** The leader starts such a reactor twice, so that it hashes just what the runners will, and each runner once more. The patch grows by the inputs' values.

**Left.** The leader alone runs a migration, and nothing compares its result. The first values of a new cluster's graph are in no ballot either. Both are by reading.

**Tests.** `tests/finds/record/first_value_of_an_added_reactor_is_not_compared.py`, and `a_runner_notices_another_first_value_or_state_of_an_added_reactor`.

**Left.** A model tester showed that the second start doubles the hold of an edit that adds slow reactors (`record/slow_starts_stop_writes_twice_as_long`). The fix stays, since the old bug gave a false alarm.
