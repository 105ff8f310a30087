# A model fell behind for ever

**Found by** a model tester.

**How it showed.** After an edit set `every_ms` of 300,000 keys to 200, keyed alarms came ever later, and the revert failed.

**Cause.** Admission slowed only batches, and each empty wave stepped all keys.

**Fix.** [Fewer and longer steps](../fewer-and-longer-steps.md), from version 7 on.

**Cost.** A wave that leaves a model asleep has about ten bytes more in its time.

**Tests.** `apart::a_model_that_is_too_frequent_takes_fewer_and_longer_steps`, and `models::a_wave_that_leaves_it_asleep_steps_only_the_keys_with_news_and_the_next_step_is_longer`.
