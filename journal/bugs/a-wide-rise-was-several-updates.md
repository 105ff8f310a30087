# A rise beyond 64 bits was several updates

**Found by** a model fixer, who listed it as a known issue.

**How it showed.** After the readings -2^63, 5 and 7, a `count` over the `register` was 3 for 2. A `peak` or a `fresh_sum` took a part of such a rise for the whole.

**Cause.** No update can be wider than a value, so the register passes such a rise on in parts. Nothing told its readers that they belong together.

**Fix.** The register also tells how many of a date's parts are beyond the first. `count` leaves those out. `peak` shows an overflow while it has such a rise, and `fresh_sum` while it is a fresh meter's newest.
Sums and users' reactors get the parts as before.

**Ruled out.** Passing the further parts as revisions mends `count`, but a user's reactor that adds up `updates()` would lose them.

**Limit.** What a `count` made of such a rise under rules 2 stays, also after a correction.

**Cost.** An empty list in the state of a `peak`, and one for each input of `fresh_sum` and the kinds like it.

**Tests.** `a_rise_beyond_64_bits_is_one_update` and `no_part_of_such_a_rise_passes_for_the_whole`. The oracle follows the same rule in the tests with extreme readings.
