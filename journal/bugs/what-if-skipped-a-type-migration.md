# `replay --graph` left a migrated value in its old type

**Found by** a model tester of the operator's tools.

**How it showed.** A migration changed a reactor's output from euros to cents. The replay foretold 6,100 for its reader, and the real change gave 4,100.

**Cause.** The other graph got the saved states as they were. The value kept its old type, so the reader saw a change that never was.

**Fix.** A replay converts them with `Graph::carry_state`, as a change does, and fails with the cause if that fails.

**Test.** `tests/finds/changes/what_if_skips_the_type_migration.py`.
