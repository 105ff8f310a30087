# A keyed sum ignored a new initial

**Found by** a model tester, in 0.4.0.

**How it showed.** After an edit of its `initial`, each key of a `sum` source kept its old value until its next update.

**Cause.** The `initial` was added only for keys with news.

**Fix.** From version 5 on, a part compares each key's value with its sum as it starts, and corrects it in the next wave. That also mends what version 4 left. It costs one look-up for each key of such a source at each restore.

**Test.** `keys::replaced::version_5_gives_the_keys_of_a_sum_the_initial_that_version_4_left_out`, and `keys::drawn_edits`.
