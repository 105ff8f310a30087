# A pause beside a differing copy withheld waves

**Found by** a model tester.

**How it showed.** One copy of a reactor differed while a sound node was paused for 1.5 s. All sinks got 410. So they did if one of the two that agreed died before the next checkpoint.

**Cause.** The absent runner alone could have shown the wave to a sink. And after a loss, the outvoted copy was one of the two that had to agree.

**Fix.** [A second release](../a-second-release.md), which also has the cost and what is left.

**Tests.** `juries::nor_beside_a_pause_or_the_loss_of_one_that_agreed`, those of `dataflow/inlet.rs`, and the model.
