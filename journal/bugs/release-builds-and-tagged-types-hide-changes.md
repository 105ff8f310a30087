# An overflow wraps silently in a release build, and a changed tagged type goes unnoticed

**Found by** the authors of the manual, which listed both.

**Overflow.** A library cannot set its users' compiler flags. The tutorial's crate now has `overflow-checks` for its release build, so an overflow is
the same error as in a debug build. It costs a check for each operation in the user's own code.

**Still open.** Serde buffers a tagged or flattened value before the type asks for anything, so a shape is found by offering values and noting what is
missed. An optional field is never missed, and its name is in no list that a deserializer sees. Writing a value out shows the names of some, but not
their types. It would take a derive of Wavefront's own on every such type, which was not built. `a_changed_optional_part_of_a_tagged_type_is_noticed`
shows it, and is expected to fail.
