# An alarm that 0.2.0 had left wrong stayed so after the upgrade

**Found by** a model tester of the fixes.

**How it showed.** Two alarms that [a rewiring had missed](a-rewired-alarm-kept-its-old-input.md) kept their wrong values after an upgrade, and after a restore.

**Cause.** A state with the old hash of its wiring counted as current, and that hash cannot tell the two wirings apart.

**Fix.** Each standard kind runs once without news in the first wave of the new rules. It keeps the old hash in its state until then, so a restore does not lose the run.
Its inputs do not count as new, so a running delay goes on. An author's kind can tell such a run, so it gets one only if another source of the graph would give the same hash.

**Cost.** One wave runs nearly all reactors. For an author's reactor on sources with short names, each of those is compared with all sources, once.

**Second fix.** If the old source has been removed, no hash tells of the rewiring. An author's reactor without state is now started once on its inputs' values, if it reads a source with a short name. It runs if it gives
another value than it shows, and has asked for nothing but values. `an_authors_reactor_whose_old_source_is_gone_runs_too` tests it.

**Still open, and why.** Take a kind that counts its runs, and two clusters of 0.2.0 with the same graph at the end. One rewired the reactor from a source that it then removed, and the other never had that source.
They can store the same bytes for it, yet the first owes it a run and the second must not give it one. Only the log of the edit tells them apart, and that may be gone. To try a copy of a reactor with state would take made-up
times and values, on which sound code may hang. A copy that runs in the first wave, on real values, does not settle it either: a kind that shows whether its input rose
gives another value then, just as a rewired alarm does, and must keep its own. An error for each reactor in doubt would hit all such kinds that read a source with a short name.
Such a reactor is right from its input's next update. `so_does_one_with_state` shows it.

**Tests.** `a_reactor_whose_rewiring_was_missed_runs_when_the_rules_are_raised`, `a_running_delay_goes_on_when_the_rules_are_raised`, and `tests/finds/operator/upgrade_keeps_a_wrong_alarm.py`.
