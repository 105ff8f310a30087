# A reactor saw what else its engine held, so one wave had two values

**Found by** model testers of changes and of the newcomer's path.

**How it showed.** A past read differed from the read of the same wave, and named sinks then got `history_gone`. A cell and a replay hold
different signals, and these leaked into a deterministic reactor:

| What differed | Cause | Under rule set 3 |
|---|---|---|
| A new `initial` ran a reader of `Updates` | It marked all readers, in an engine that held the value | It marks the readers of the value |
| `is_missing()` stayed true on `Updates` | It looked at a value that the engine did not keep | A source with `starts_empty` is kept for a user's `Updates` |
| `growth()` of a `sum` source on `Updates` | The same. It was found by reading the code | It always lists the updates |
| `split_sum` grouped amounts otherwise | Tallies are laid out by all readers in the engine | A `Tally` of ints gives one amount for each date |
| A new reader of a `total` made another run | Growth that was passed on marked all readers | Each edge has the news that it wants (`Wants`) |
| A key whose value is `null` came and went | A frame writes it as a removal, and a snapshot kept it | Snapshots leave it out, under any rules |

**Cost.** A `Tally` sorts a wave's dated amounts. An edge takes one more byte. A user's reactor with `Updates` holds a copy of sources with `starts_empty`.

**Left.** A reactor without fields that lies between a total and a reader of its growth, or within a price, runs whenever there is something to relay.
That is the same in every engine, and shows only in one that uses `previous()`.

**Tests.** `alone.rs`, whose seeded test runs a reactor alone, in the whole graph and in a replay. In `tests/finds/changes`:
`new_initial_gives_a_wave_two_values.py`, `is_missing_stays_true.py`, `split_sum_differs_in_replays.py` and `another_reader_makes_a_reactor_run.py`.
`edit_fuzz.py` is stricter now: it changes `initial`, uses short names, and has a reader of values that counts its runs. To have its probe count
every run was wrong: a reader of updates also runs for a total's growth, which goes on while the total is an error.
