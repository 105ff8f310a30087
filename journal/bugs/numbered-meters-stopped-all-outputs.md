# Meters numbered in a row with equal values stopped all outputs

**Found by** two model testers, of input and of clients.

**How it showed.** First readings of 0 for 400,000 consecutive keys stopped all outputs, also after a restart. With `total_by_key` behind them, the
total was quarantined.

**Cause.** A table joined its last pages while their *encoded* size was small, and cut the result by its *plain* size. Regular keys with equal values
encode to a header alone, so every 16 to 32 new rows joined all pages and cut them up again.

**Fix.** `Page::weight` gives the plain size, and both places that look for a page with room go by it: appending, and merging into a gap.

**Cost.** None in values. Tables of such rows have more pages, each of a few bytes.

**Tests.** `rows_that_compress_to_nothing_are_rewritten_a_few_times_only` in `crates/graph/src/table/tests.rs` counts rewritten rows.
The scripts are `tests/finds/input/numbered_meters_stop_all_outputs.py`, `numbered_meters_quarantine_a_total.py` and
`tests/finds/clients/equal_first_readings_stop_outputs.py`.
