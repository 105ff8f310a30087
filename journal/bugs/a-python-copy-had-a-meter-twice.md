# A Python copy had a meter twice

**Found by** a model tester.

**How it showed.** Hashed keys got their names under a running sink. `Keyed` then had each by number and by name, and cleared alarms stayed on.

**Cause.** A stream changes a key's spelling, and the copy went by spellings.

**Fix.** `Keyed` hashes a name itself once it has met both numbers and names, and replaces the other spelling. The node cannot do that: it does not know what a sink that resumes holds, and sinks share their frames' bytes.

**Tests.** `test_names.py`, `test_a_copy_has_each_key_once_however_it_is_spelled`.
