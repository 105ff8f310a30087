# An overflow wraps silently in a release build, and a changed tagged type goes unnoticed

**Found by** the authors of the manual, which listed both.

**Overflow.** A library cannot set its users' compiler flags. The tutorial's crate now has `overflow-checks` for its release build, so an overflow is
the same error as in a debug build. It costs a check for each operation in the user's own code.

**Tagged types.** Serde buffers a tagged or flattened value before the type asks for anything, so a shape is found by offering values and noting what is
missed. An optional field is never missed. We first held that only a derive of Wavefront's own could find it. But serde takes a field's number for its name, and
tells the name when the field comes twice. `state/parts.rs` finds optional fields so, and the contents of lists, maps and variants. A flattened field has no number,
so the names in the type's default are tried. The hash is a new entry, `parts of type …`, which a graph of an earlier release gets with its next change.
`a_changed_optional_part_of_a_tagged_type_is_noticed` and `so_are_names_contents_and_flattened_fields` test it.

**Untagged enums.** They drop the complaints of their variants, so we first held that no name comes out. But each complaint is made by our own error type, which now notes it (`state/hearing.rs`).
Each variant is then explored by the complaint in its place. The first version never ended on an enum that holds itself in several ways, so only two enums deep are followed, and the offers have a limit.
`a_renamed_field_of_an_untagged_type_is_noticed` and `the_names_of_untagged_variants_may_change` test it.

**Still open.** A flattened optional field that the default lacks has neither a number nor a known name, and serde never complains of it. Only the stored values could tell.
`a_flattened_optional_field_that_the_default_lacks_is_noticed` shows it.
