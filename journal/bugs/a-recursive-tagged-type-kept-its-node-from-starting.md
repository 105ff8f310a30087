# A tagged type that holds itself kept its node from starting, and some parts hid changes (partly open)

**Found by** a model tester of the fixes, in [the check of tagged types](release-builds-and-tagged-types-hide-changes.md). The first half was that fix's regression.

**How it showed.** A program registers a formula: a tagged enum with two variants that each hold two boxes of it. Its node spun for over 400 s and logged nothing.
With other types, a renamed field went unnoticed: behind a map with numbers for keys, within a map with an enum for keys, and in three more cases.

**Cause.** The search counted the parts that it looked at, but each level doubles what it offers to the type. It went depth first, so one large part used up the count for all later ones.
And it took each number that a map accepts for one more field.

**Fix** (`state/parts.rs`). The limit is on the tokens that are offered. The search goes one level deeper at a time, and keeps the deepest pass that was whole. A map is known by a key that no struct has.
The formula's node is ready in 1.2 s, and of the tester's 37 changed types, 33 halt their node.

**Tests.** `migrations::a_type_that_holds_itself_in_many_ways_is_checked_with_bounded_work` and `maps_by_numbers_and_variants_hide_no_change`. They repeat the tester's types, which failed on real processes.

**Still open.** With `#[serde(other)]` a type never names its variants, a key with a format of its own cannot be guessed, and `f32` takes every number that `f64` does. No offered value shows these.
Comparing each stored value with what the type makes of it would, and was not tried. `a_catch_all_variant_a_key_with_a_format_and_a_narrower_float_hide_no_change` shows them.
