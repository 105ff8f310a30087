# A replaced leader deleted a named sink's history

**Found by** a model tester.

**How it showed.** A paused leader woke while it was cut off, 5 s after the next one had saved a sink's first commit. The sink got 410.

**Cause.** A leader let go of history by its own clock. Its node recorded that, and the next leader believed any node.

**Fix.** The decision is a `LogCommand::Expire`, and takes effect once its wave is saved. A cluster at version 4 cannot log it, and only waits for the wave. [The design](../proof-before-loss.md) has the options.

**Cost.** History goes one saved wave later.

**Test.** The model `expiry`, and `history_goes_only_once_the_decision_is_saved_and_the_next_leader_finds_that`.
