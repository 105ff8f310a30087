# A rewired group needed all its past

**Found by** a model tester, in 0.4.0.

**How it showed.** An edit replaced the total under a `group_sum`, and all closed periods of the groups became errors. The keys without a group got a statement for each day since 1970, which stalled the cell for a minute.

**Cause.** A new input is wired for all times. A group then added up all its inputs again from the earliest date of any, also the removed and expired ones.

**Fix.** From version 5 on, a group pulls only the inputs whose wiring changes. It adds up all again only from the date that a reader, a mapping or its own params need, which the leader has judged.

**Test.** `keys::replaced::a_total_of_another_kind_has_only_the_times_after_its_namesake`, and `keys::drawn_edits`.
