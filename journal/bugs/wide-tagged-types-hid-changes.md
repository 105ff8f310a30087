# Wide tagged types, long arrays and keys hid changes (partly open)

**Found by** a model tester of the fixes, in [the bounded check of tagged types](a-recursive-tagged-type-kept-its-node-from-starting.md). 0.2.0 misses these changes too.

**How it showed.** A node got ready with a changed type, though the manual said that the part was checked: a renamed field in a week of days or in `[Hour; 24]`, an array's length above 16,
a renamed variant of a map's key, a renamed `Option<serde_json::Value>`, and what follows an address in a tuple.

**Cause.** Plain width used up the limit on offered tokens, and the whole pass was dropped. Only 16 elements were tried. The keys' names never entered the text.
A field counted as read only if it refused some sample.

**Fix** (`state/parts.rs`). The search offers less: a field's second value is one token, the first sample is tried once, a field that was given is not tried again, and numbers are tried by the count of fields, not of tokens.
A long array is known by its first element and its length. The keys' names are in the text. A field that serde calls a duplicate is read.

**Tests.** In `migrations::`: `the_days_of_a_week_hide_no_change`, `the_elements_of_a_long_array_are_checked`, `so_is_its_length`, `a_renamed_variant_of_a_maps_key_is_noticed`,
`a_renamed_field_that_takes_any_value_is_noticed` and `an_optional_field_after_many_others_is_checked`.

**Cost.** The hashes of `parts of type …` change. No release has stored one. Of a tuple struct with over 16 fields that all take the same value, only the first is checked.

**Still open.** A wider type still reaches the limit, and a higher one would slow the start. No sample is an address or a `char`, and a tuple has no other way to its later elements.
A tuple within a tuple that is too short complains just as the outer one does. `tuples_and_wide_types_hide_no_change` shows all three.
