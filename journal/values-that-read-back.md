# Values that read back

## The problem
A `Custom` value is stored as JSON. Serde buffers tagged and flattened types, so tracing such a type misses some of its parts, and a program that had renamed
an optional field read the stored values without it. Each deeper probe of the type moved the limit, and three tests still showed changes that went unnoticed.

## The rule
A value has no hidden parts. So whenever a job decodes one of such a type, it encodes it again and compares. If a field is lost or changed, the job's outcome is dropped, and the
node halts with the field's path. Other types pay one look into a small map.

## What was considered
- **An error as the reader's value, with no halt.** A replay after the restart would then give seen waves other values, and an accumulator would skip the update for good.
- **Halting also if the value cannot be read at all.** The first version did. But an unchanged program can make such values, as with a map by numbers in a tagged enum, and one would
  then stop the whole cluster. It stays its reader's error, as it was.
- **An unchanged program can misread too,** if an `untagged` enum lists a smaller variant first. That would halt every node, with no older program to go back to. So a reactor's output gets the same
  comparison when it is made, and is that reactor's error if it fails.
- **Deleting the deep probe** (292 lines). It stays. It refuses most changed programs before they take a write. Without it, a rolling restart can store values of both forms, and then neither program reads all.
