# A rewired reactor did not run, and an alarm stayed as its old input had it

**Found by** a model tester of changes.

**How it showed.** Of 180 reactors that an edit rewired between sources such as `tx/3/kw` and `tx/5/kw`, two kept the value of the old input.

**Cause.** A hash of a reactor's wiring tells whether it must run. The input's merge went into the low bits of an XXH3 seed, and for a name of up
to 8 bytes XXH3 only adds the seed to the bytes. So one character could cancel another merge.

**Fix.** Under rule set 3 every part is hashed as data (`graph/src/graph/wiring.rs`). A state that has the old hash of the same wiring counts as
current, but [may run once](an-upgrade-kept-a-missed-rewiring.md). The hash by which `bench` compares frames had the same fault, and is mended too.

**Cost.** None. The saved hash has 32 bits, so two wirings still agree by chance once in 4 billion edits of a reactor.

**Tests.** `a_rewired_reactor_runs_whatever_its_inputs_are_called`, `newer_rules_rewire_nothing` and
`tests/finds/changes/rewired_reactor_keeps_the_old_value.py`.
