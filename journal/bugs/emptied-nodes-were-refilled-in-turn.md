# Two emptied nodes were refilled one after the other

**Found by** a model tester of the core, who checked a record against the promises.

**How it showed.** Two of five nodes came back with empty disks, 2 s apart, to 1.4 GB of history on links of 10 to 20 ms. The first was a replica after 42 s, and the second after 72 s. The limit is 60 s.

**Cause.** A node reports only its oldest gap. One that came in during a sweep got a stretch from the middle, so its oldest gap then lay behind the cursor. It got nothing more of that sweep, and needed a whole second one.

**Wrong guess.** To begin the sweep again for a newcomer. That only moves the wait to the first node, so it was not built. A first scenario with 5 MB on slow links showed nothing, as the whole history fitted the refill's queue.

**Fix** (`control/backfill.rs`). The sweep remembers what each node lacks ahead of its cursor. The next sweep has only the part that the newcomer missed.

**Test.** `disks::a_node_that_is_emptied_during_anothers_refill_shares_the_rest_of_it` counts stretches. One node takes 18. Two took 33, and now take 24.

**Cost.** The two nodes share the sweep, so the first is slower. The case above now took 57.2 and 56.8 s (one run, by a model tester of the fixes).
So two nodes at once should still miss the limit from about 1.5 GB. That was not run, and stands with [the long refill](large-states-and-histories-miss-the-limits.md) as open.
