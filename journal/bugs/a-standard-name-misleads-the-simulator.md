# The simulator took a user's kind for the standard one of its name

**Found by** a model tester who followed the manual as a newcomer.

**How it shows.** A sound reactor that is registered as `peak` breaks `glitch-free` in 20 of 20 seeds, and `bench` calls its frames wrong. As `my_peak` it passes.

**Cause.** The oracle and the check of determinism go by a kind's name, where the cluster asks `Kinds::is_standard`.

**Fix.** Both ask `Graph::has_own_kind`. A generated graph is built from the standard kinds alone.

**Test.** `a_sound_reactor_passes_under_the_name_of_a_standard_kind` in `crates/sim/tests/own_reactors.rs`, and the two after it.
