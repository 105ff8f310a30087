# A finished import was called interrupted

**Found by** a model tester of the connectors.

**How it showed.** A log's import was killed once. The log grew, and was imported to its end. An overlapping file was still told to finish that import first.

**Cause.** A run that had saved all rows confirmed only the file's present ends. The last row of the killed run stayed marked as unsaved.

**Fix.** It also confirms its own earlier ends, among the rows that were sent since the last run that ended.

**Test.** `tests/finds/import/finished_import_is_called_interrupted.py`.
