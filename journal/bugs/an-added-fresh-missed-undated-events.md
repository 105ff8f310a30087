# An added fresh missed undated events

**Found by** a model tester, in 0.4.0.

**How it showed.** A `fresh` that was added just after an undated event of a `sum` source counted that meter as stale.

**Cause.** A keyed `sum` source kept no last update. A plain one knew its time, but gave none without a value.

**Fix.** From version 5 on, a keyed one keeps each key's last event, as a `last` source does. A plain one gives the time and the key. It does not keep the value, which would slow every update, so an added `fresh_sum` shows an error that says so while that event is the last and is fresh.

**Test.** `keys::drawn_edits`.
