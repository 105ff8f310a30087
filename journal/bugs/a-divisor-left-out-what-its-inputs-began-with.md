# A divisor left out what its inputs began with

**Found by** comparing an upgraded graph with one that always had the present rules.

**How it showed.** A `linear` divided a `sum` source with `initial = 5` by 10. An event of 5 took its value from 0 to 1, and its `so_far` stayed 0.

**Cause.** It rounded the sum of its inputs' amounts. Their `initial`s and offsets are in their values, but are no amounts. The oracle had the same gap, so no seed showed it.

**Fix.** The graph works out what each running total of ints shows before any amount. The weighed sum of that over a `linear`'s inputs is one more of its dated params.
So an edit anywhere behind it that changes the sum has a date, and is restated and judged like a change of its offset.

**What lost.** To work the sum out for each time from the dated wiring needs no param. But an `initial` has no date, and a removed input leaves no wire, so either edit would round the past anew.

**Four more cases** were first only read, and each then failed a test by one unit.

- A `pick` has the start of its key.
- A sum of all keys gains a start with each key, and a key has no date. No function of the facts gives the difference of its values, so periods of its quotient are refused. A group has only amounts, and was right.
- Only a run tells what a user's kind begins with. To run it while the graph is made would let it hang any thread. So the `linear` takes its inputs' values less their amounts, once none is an error.
- At an upgrade, an input in error left only the kept amounts. The same step now waits for the error to clear, and rounds the amounts since then anew.

**Test.** `growth_with_a_divisor_is_that_of_the_value_whatever_its_inputs_began_with`, and `divisors.rs`.
