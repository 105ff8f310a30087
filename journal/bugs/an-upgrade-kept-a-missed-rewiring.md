# An alarm that 7880328 had left wrong stayed so after the upgrade

**Found by** a model tester of the fixes.

**How it showed.** Two alarms that [a rewiring had missed](a-rewired-alarm-kept-its-old-input.md) kept their wrong values after an upgrade, and after a restore.

**Cause.** A state with the old hash of its wiring counted as current, and that hash cannot tell the two wirings apart.

**Fix.** Each standard kind runs once without news in the first wave of the new rules. It keeps the old hash in its state until then, so a restore does not lose the run.
Its inputs do not count as new, so a running delay goes on. An author's kind can tell such a run, so it gets one only if another source of the graph would give the same hash.

**Cost.** One wave runs nearly all reactors. For an author's reactor on sources with short names, each of those is compared with all sources, once.

**Still open.** If the source that an author's reactor used to read has been removed, nothing tells of the rewiring. The reactor is right from its input's next update.
Running all authors' reactors would change the values of those that count runs or read updates. `an_authors_reactor_whose_old_source_is_gone_runs_too` shows it.

**Tests.** `a_reactor_whose_rewiring_was_missed_runs_when_the_rules_are_raised`, `a_running_delay_goes_on_when_the_rules_are_raised`, and `tests/finds/operator/upgrade_keeps_a_wrong_alarm.py`.
