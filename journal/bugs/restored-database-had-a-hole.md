# A database that was restored under a waiting connector had a hole in `history`

**Found by** a model tester of the connectors.

**How it showed.** 0, 1, 2, 3, 9, 10 of the values 0 to 10.

**Cause.** Each connection made the tables if they were missing, and took empty ones for a first run.

**Fix.** Without a wave in `progress`, the connector asks whether the cluster knows its sink. If so it makes nothing, and stops with the cause. Its
next start after the restore catches up.

**Cost.** Tables that were dropped on purpose need one run with `--from-snapshot`.

**Tests.** `test_keys_go_when_their_signal_turns_plain_and_lost_tables_are_not_begun_anew`, and
`tests/finds/connectors/postgres_restore_leaves_hole_in_history.py`.
