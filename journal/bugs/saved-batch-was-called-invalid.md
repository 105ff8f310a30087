# A saved batch was called invalid once one of its sources was removed

**Found by** a model tester of the clients.

**How it showed.** The repeat of a saved batch got 400 in place of its receipt, if it had a value of a program's own type or a large int for a float.
`wavefront write --writer --seq` failed so with any value.

**Cause.** A saved batch's digest is of the values as their sources admitted them, and that of a batch which does not fit was of the values as sent.
The command looked its names up before it sent anything.

**Fix.** A batch that does not fit carries each digest that it may have had: sources that are still there admit their values, and for the others each of
the program's types is tried. Saved digests stay as they are, so batches of earlier releases are known too. The command leaves its names to the
cluster, by `Batch::of_names`.

**What was weighed.** A digest of the values as sent would refuse repeats across the upgrade, and those that spell a value differently.

**What is left.** The repeat is not known if the removed source's type has left the program, or if a migration has given a source a type that takes
the old JSON in another form. `1` and `true` have one digest, so a repeat that swaps them gets the first receipt and not a refusal. It saves nothing, and the
source has the value that was meant. Telling them apart would change saved digests.

**Cost.** A batch that does not fit is admitted once for each type of the program. `write` takes one more round trip for its first sending, and saves the one for the names.

**Tests.** `a_saved_batch_is_known_whichever_of_its_sources_are_removed`, `crates/wavefront/tests/repeats.rs`,
`test_a_repeat_has_the_first_outcomes_though_the_graph_has_changed`, and `tests/finds/clients/saved_batch_is_refused_after_a_removal.py`.

**Expected to fail.** `clients/saved_batch_is_refused_once_its_type_has_left`: 400 in place of the receipt.
To answer 409 `already_saved` for any value that no type takes was weighed, and not built. A batch that was always invalid looks the same.
A writer that left it out and repeats its run would then be a number ahead, and count a batch twice. A fix needs the graph to record which sources it has lost, and their types.
