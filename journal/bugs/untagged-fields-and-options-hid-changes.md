# Untagged fields, and options beside a tag, hid changes of a type

**Found by** a model tester of the fixes, in [the check of wide tagged types](wide-tagged-types-hid-changes.md). 0.2.0 misses both changes too.

**How it showed.** A node got ready after an optional field was renamed, and a stored limit was gone: a reactor gave 60 for 10. The field came after five fields of an
`untagged` enum, or lay within an `Option` in an enum with `tag` and `content`. The first was noticed before a66e6407, by chance.

**Cause.** When a variant of an untagged enum took a value, its struct's complaint about the next missing field passed for the variant's. So no value of the enum was ever built,
and the search for further fields ended four numbers on. After a tag that comes first, serde does not buffer the content, and an option then took no bare value.

**Wrong guess.** That the gap of four numbers was too short. A longer one would only have moved the limit.

**Fix** (`state/hearing.rs`, `state/described.rs`). A complaint that ends a reading does not count against a part that was taken. Options take bare values while parts are tried.
Stored states and the shapes' hashes are read as before.

**Tests.** `migrations::an_optional_field_after_many_untagged_ones_is_checked` and `what_is_optional_beside_a_tag_is_checked`. Both failed before.

**Cost.** The hashes of `parts of type …` change for such types. No release has stored one.
Offers are longer, so a type with many untagged fields reaches the limit on work sooner. Of 529 changes that a model tester of the fixes tried, 28 are newly noticed, and 3 newly missed, all with seven or more such fields.
0.2.0 checks none of these parts. `tuples_and_wide_types_hide_no_change` has one of the three.
