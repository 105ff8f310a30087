# `energy` and `register` left out late samples

**Found by** a model tester of readings. The journal had it for `register` as a known limit.

**How it showed.** Nine samples of today on a `sum` source, and then yesterday's, gave 9 kWh for 105, with no error.

**Cause.** A meter kept 8 updates without identity, or 256, and set aside whatever was dated before those.

**Fix.** A meter keeps its share of the reactor's room, and at least 4,000 once it has had a date. With `interval_ms` a sample of any age counts, as it needs no other.
A reading that still cannot be put in order makes the reactor show an error, until `leave_out_forgotten` accepts the total without it.

**Cost.** Meters with undated updates hold up to 500,000 of them in each reactor, and 8 million in a graph, at about 6 bytes each. One very late reading makes
a register and its bills an error until an operator acts, where they showed a number without it.

**Tests.** `late_events_count_as_a_sources_readings_would` and `a_reading_that_a_register_cannot_count_makes_it_unknown_until_that_is_accepted`, and
`tests/finds/readings/energy_drops_late_samples.py` at 0.3.0.
