# A slow save, restore or standard kind was quarantined, and a large state could not be migrated

**Found by** model testers of changes, readings and input.

**How it showed.** A checkpoint quarantined a plain map of 3 million rows. A rewire quarantined a standard `peak`, and a late batch a
`register`. The migration of a `Table` of 10 million rows was refused each time.

**Cause.** The watchdog knew only which reactor a job was in. It charged all that happened there to `reactor_timeout_ms`.

**Fix.** Each thread has a `Watch` (`graph/src/guard.rs`), which tells what an author's code was called for: a run, work on a state, or
setup. A standard kind makes no such call, and has no limit. That includes `digest`, whose rounds end too. Work on a state has a limit only in
the leader's job for a change, where giving up costs no state, and that limit grows with the state. Three things follow from calls that take long:
- A node starts up to twice its usual threads while some are held up, so other cells go on.
- The leader does not abandon a checkpoint that waits only for busy runners. Each new one would have given them the same save again.
- The last hold of a change waits for such runners for up to a minute, and a change waits for its migration.

**Cost.** A save that never ends stalls its cell until the nodes get mended code. Nothing can tell it from a slow one, and the state survives.
Writes wait while a migration runs, and it runs twice if it outlasts the first hold.

**Tests.** `guarded_code.rs` (`a_slow_save_or_restore_keeps_its_state`, `a_slow_standard_kind_keeps_its_state`,
`a_faulty_migration_is_refused_and_a_slow_one_is_not`), `slow_saves_are_never_stopped_and_leave_threads_for_other_work`,
`tests/finds/changes/checkpoint_quarantines_a_plain_state.py` and `large_state_cannot_be_migrated.py`.

**Left out.** A limit of a minute on saves would still have lost some state for being slow.
