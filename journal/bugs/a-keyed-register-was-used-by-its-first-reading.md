# A keyed register was used by its first reading

**Found by** the generated test of edits.

**How it showed.** A reader that was added after each dial's first reading got the imported history without keys, and not with them.

**Cause.** A key that appears is a change of the signal, though its value is 0.

**Fix.** A keyed register whose dials only rise is unused while all its keys show 0.
Seed 1 of that test then showed that expired readings made it used, though they lay before its first wire. Those no longer count.

**Cost.** An edit that gives such a register a reader decodes its values while the waves are held, as it does those of its source.

**Tests.** `keys::late::a_register_with_one_reading_is_as_unused_by_key`.
