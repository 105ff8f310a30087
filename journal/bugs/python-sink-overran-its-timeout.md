# A Python sink overran its time-out while a frame was arriving

**Found by** a model that read the fix for the Python sink on a slow link. No release had it.

**How it showed.** `next(timeout=0)` returned only once a slow snapshot had come whole.

**Cause.** Each part of a frame prolonged the wait, which knew nothing of the caller's time-out.

**Fix.** The wait ends after the usual patience, and tells that a frame is arriving. The sink keeps the subscription, and looks at its time-out.

**Cost.** A node that falls silent within a frame is left after up to twice the patience.

**Test.** `test_a_sink_keeps_to_its_timeout_while_a_frame_is_arriving` in `clients/python/tests/test_slow_links.py`.
