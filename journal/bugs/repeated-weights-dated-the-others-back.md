# Repeated weights dated the others back

**Found by** a model tester.

**How it showed.** A dated `weights` edit was sent again after an unrelated edit, and a bill went from 2,418 to 1,418. Repeating it with an earlier date did the same at once.

**Cause.** A `retune` has all weights and dates those that differ. If none differed, it dated all, unless it was the graph's latest edit.

**Fix.** The graph records which inputs' entries each of a reactor's last 16 `retune`s has changed, and a repeat dates only those. That replaces the comparison with the latest edit, and holds for a formula's `names` and `if_missing` too.

**Cost.** `Extra::Retunings` in a graph of version 7. A `retune` of version 6 has no record, so its repeat dates all its weights.

**Tests.** `edited::by_name::a_repeated_retune_dates_only_the_weights_that_it_has_changed`, and `a_retune_is_known_again_after_a_revert_and_if_it_has_changed_no_weight`.
