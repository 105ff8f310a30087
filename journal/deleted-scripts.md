# The deleted scripts

Commits `1460fb89`, `f41a915f` and `55e1e51c` deleted 86 scripts of `tests/finds`. All were run from git at `deecd9f0`, and 78 pass. Of the other eight, one still showed a bug.
The rest expect the rules from before 0.4.0, which put a rise or a held sample's energy at one time. Since then it is [spread over its span](../docs/readings.md#spans), and an edit splits it.

| Script | It expects | It gets | Why |
|---|---|---|---|
| `scaled_meter_moved_in_two_edits_loses_a_rise` | 300 and 1,000 | 0 and an error | A `register` of a `linear` of dated readings gets the documented error for a level. The 0 after it had lost that input was [a bug](bugs/a-mended-reader-of-a-level-showed-wrong-numbers.md), and is now an error too |
| `bad_reading_between_two_edits_bills_the_dial` | 40 | 32 | A rise of 10 spans nine quarter hours, in eight of which nobody had the meter. 10 × 8 / 9 rounds to 8, so the new register has 2 + 30 |
| `code_between_two_edits_erases_the_bill` | 1,030 and 40 | 1,021 and 39 | For `code`, a rise of 10 spans 32 quarter hours, 31 of them before the connect. 10 × 31 / 32 rounds to 9, which leaves 1 + 1,020. For `reboot`, 10 × 21 / 127 rounds to 1, which leaves 9 + 30 |
| `energy_follows_an_earlier_reader_after_two_edits` | 0 | 0.000139 | The sample of 100 kW holds until the next. The new reader had it for the last 5 ms: 100 × 5 / 3,600,000 |
| `early_sample_misses_a_retune` | 20 | 1 | The rise from 990 to 1,010 spans 3,655 s, and the new `rollover` holds for the last 55. 20 × 3,600 / 3,655 rounds to 19, which leaves 1. Before the edit, 1,010 is off the dial and adds nothing |
| `replaced_input_loses_a_periods_growth` | a number | an error | It is the documented error for a level |
| `price_error_hides_unknown_register`, `close_misses_an_unknown_bill` | | | They no longer reach their unknown value |
