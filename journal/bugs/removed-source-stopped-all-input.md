# Removing the only source of one `[[in]]` ended the connector at every start

**Found by** a model tester of the connectors.

**How it showed.** `the pattern "outdoors" matches no signal of the graph`, and no other reading got in.

**Cause.** All patterns were resolved in one request, which fails if one matches nothing.

**Fix.** They are then resolved one by one, in one graph, and those without a match are logged. A connector does not start if no `[[in]]` has a
source.

**Cost.** A misspelt `source` beside a good one is logged and its messages are set aside, where it was refused.

**Tests.** `tests/finds/connectors/removed_source_stops_all_input.py`, also with `--kafka`.
