# An edit can add an alarm that is on before any reading

**Found by** the author of the check of alarms, and listed in the manual.

**How it shows.** A source has no `initial` and was never written, so it shows 0. An edit adds a low-voltage alarm on it, and that is on at once.

**Cause.** An edit checked only the sources that it lists, and only alarms that rest on up to 4,096 reactors.

**Fixed.** The limit is gone, which costs an edit that adds such a source a start of all that its alarms rest on.
`an_edit_checks_an_alarm_however_much_it_rests_on` tests it.

**Still open.** A stored graph has `initial = 0` whether or not the file said so, and the check cannot see what has been written. To take every 0 for a
default would refuse sound edits of running clusters, with no remedy. A fix needs a mark for such sources in the stored graph, which `GET /v1/graph` and the
difference of two graphs must keep, and the states of an alarm's sources at the leader. It was not built.
`tests/finds/operator/added_alarm_takes_no_reading_for_zero.py` shows it. `apply` of a whole file refuses such an alarm.
