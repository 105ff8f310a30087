# A Python sink that was polled fell behind for ever

**Found by** a model tester of the clients and connectors.

**How it showed.** A program that emptied its sink once a second with `next(timeout=0)` did not see an alarm in 60 s.

**Cause.** Each call took one of the empty frames that waited, and said `None`.

**Fix.** A call looks at all that had arrived when it began, however short its time.

**Tests.** `test_a_sink_that_is_polled_gives_the_frame_that_waits`, and `tests/finds/clients/python_polled_sink_falls_behind_for_ever.py`.
