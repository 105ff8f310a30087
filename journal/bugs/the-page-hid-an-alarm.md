# The page hid an alarm, or showed old values as live

**Found by** a model tester.

**How it showed.** A short keyed alarm never showed while outputs were late. A key that got its name stayed in alarm. The list of keys froze under the pointer, and did not name a key that had cleared. A plot outlived an edit, and both it and the list stayed in colour beside a dead node. A search for "Meter 12" gave meter 12.

**Cause.** The stream began again with a snapshot. Keys were held by their spelling. Panels that answer from memory counted as fresh. The search always took a leading word for the key space.

**Fix.** The stream resumes after its last wave. Keys are held by number, and linger when they clear. Those panels are only as fresh as the graph's, and a plot belongs to one edition of the graph. The search first offers a key that has the whole text as its name.

**Tests.** `tests/monitoring/test_keys_in_alarm.py`.
