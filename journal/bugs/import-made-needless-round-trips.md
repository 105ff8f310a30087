# `import` made needless round trips

**Found by** `checks/run --case large`, whose `import --play` timed out, and by a model tester of the fixes. Earlier fixes of this release caused both parts.

**1. `--play` took two round trips for each time,** where the manual says one. Each batch waited for [the mark of the one before](grown-file-was-refused-after-35-days.md).
That mark now goes just ahead of the batch, and both are awaited together. 300 times took 630 messages, and now take under 400.

The price is a narrow gap. A mark may fail while the batch behind it is saved. If the run is then killed, and not repeated for 35 days, its file looks edited:
readings are sent again, and other rows are refused. Nothing counts twice. Imports that are not played wait as before.
Sending a mark together with its own batch was not taken, since it could then stand for rows that were never saved.

**2. Imports side by side were slow.** A file of events looked up each of its up to 256 periods twice, left a dozen marks twice and one at a time, and tried each length of period in turn.
It now leaves all marks once, in two messages, without looking first. The lengths are tried together.

32 files of 200 events, 16 at a time, took 5.7 s before, 2.2 to 2.4 s after, and 0.3 s on 0.2.0, on four cores of a busy machine (`tests/finds/import/imports_together_are_slow.py`).
What is left is the turn itself, of about a dozen round trips. [Without it, shared rows count twice](files-imported-together-counted-twice.md). `--all-new` takes none, and 0.6 s.

**Tests.** `a_played_time_takes_one_round_trip` and `a_file_of_events_leaves_its_marks_once_and_together` count the requests.
