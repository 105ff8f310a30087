# A sink of many keys could not resume

**Found by** a model tester.

**How it showed.** A named sink that was away for one checkpoint got status 400, though its history was kept.

**Cause.** A replay held all the state that it needed at once, and was refused past `replay_state_bytes`.

**Fix.** A sink's replay then goes one cell at a time, and keeps what each tells those after it. Lifting the limit was rejected: the node would run out of memory.

**Cost.** Each cell reads the stretch of the log again, and no frame leaves before the last cell is done.

**Tests.** `sinks_resume_cell_by_cell_where_the_state_is_too_large_for_one_replay`.
