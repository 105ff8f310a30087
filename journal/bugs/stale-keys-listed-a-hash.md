# `stale_keys` over a register listed a hash for a key

**Found by** a model tester of readings.

**How it showed.** Key 3 was listed as a number of 20 digits.

**Cause.** A register mixes a hash of its input into each meter's number, so that equal keys of two inputs stay apart. `stale_keys` kept only that number.

**Fix.** It also keeps the key of each meter whose number is another, and lists and sorts by that.

**Cost.** About 10 bytes for each such meter. One that was silent before the upgrade is listed by its number until it reports again.

**Tests.** `the_stale_meters_of_a_register_are_listed_by_their_keys`, and `tests/finds/readings/stale_keys_names_no_meter.py` at 0.3.0.
