# An edit could add an alarm that was on before any reading

**Found by** the author of the check of alarms, and listed in the manual.

**How it showed.** A source has no `initial` and was never written, so it shows 0. An edit adds a low-voltage alarm on it, and that is on at once.

**Cause.** An edit checked only the sources that it lists, and only alarms that rest on up to 4,096 reactors.

**First fix.** The limit is gone, which costs an edit that adds such a source a start of all that its alarms rest on.
`an_edit_checks_an_alarm_however_much_it_rests_on` tests it.

**Second fix.** A stored graph has `initial = 0` whether or not the file said so. So an edit doubts each alarm that it affects, and that is on at the start because of
a zero which the edit does not list. The leader gets those sources' present values with the transfers of the change. It refuses the edit if the alarm is on by
them, and one of those zeros has never changed. The edit for a whole file lists the zeros that the file states.

**What that broke.** A model tester of the fixes found that the check started every reactor behind the alarm anew. It took a `total` for 0 and refused a sound edit, and it ran a
quarantined reactor again. It now leaves out an alarm that is on already, and one that rests on state or on a user's kind.
`changes/edit_is_refused_for_an_alarm_that_stays_off.py` and `edit_runs_a_quarantined_reactor.py` test that.

**Third fix.** So the second sort could still come on by a default, as the script showed with `--behind-state`. The leader now takes the value that such a reactor shows, and holds it to rest on a default if it reads
the value of one. It starts only those that are new, or that the edit may move, and none that shows an error. An alarm that would be off at the graph's start is on for what it has read, and passes.
`so_is_one_behind_state_or_an_authors_kind_but_only_if_that_zero_brings_it_on` tests it.

**Cost.** A stated 0 that has never changed must be stated again in such an edit. A dry run does not make this check. Defaults of `Custom` types are not doubted.

**Ruled out.** A mark in the stored graph would miss all graphs of earlier releases, and alone it would refuse alarms on sources that have long had readings.

**Tests.** `tests/finds/operator/added_alarm_takes_no_reading_for_zero.py`, and `an_added_alarm_is_refused_while_its_source_has_shown_only_a_zero_that_nobody_stated`.
