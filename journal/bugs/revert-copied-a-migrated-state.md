# A revert copied a migrated state

**Found by** a model tester.

**How it showed.** After a migration from euros to cents and its revert, 20 euros showed as 2,000.

**Cause.** Any two kinds of one shape could take over each other's state.

**Fix.** From version 7 on, not if registered migrations lead from either to the other. The state then needs a migration, or `--drop-state`.

**Cost.** None.

**Tests.** `no_state_is_copied_against_a_migration`.
