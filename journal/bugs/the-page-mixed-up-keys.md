# The page mixed up keys

**Found by** a model tester, in 0.4.0.

**How it showed.** Meter 7 was shown with the total of feeder 7, and one meter's explanation stayed under another.

**Cause.** The page had one key for all key spaces, and an explanation did not know its own.

**Fix.** A neighbour of another key space shows no value, and a link to it drops the key. An explanation names its key, and closes when another is chosen.

**Test.** `tests/monitoring/test_keyed_truth.py`.
