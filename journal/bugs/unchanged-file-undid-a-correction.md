# An unchanged file undid a correction if it was imported in parts

**Found by** a model tester of the newcomer's path.

**How it showed.** A nightly job imported one file with `--only north` and then with `--only south`. Each night put back a reading that had been corrected.

**Cause.** Editions were counted by the import's name, and only the latest was compared. Each part looked like a change of the other, and was sent whole.
Files of one name in two folders did the same.

**Fix.** Editions are counted by name, `--only` and the first reading's source, key and time, which stay the same while a file grows. A file's first edition is the
last one that an earlier release counted for the name, so what that release imported is still known.

That alone would skip a file that goes back to an earlier form after one that began otherwise. So the cluster also remembers how the last file at each path began, and another beginning there is a change.
That part was wrong, and [was replaced](parts-of-a-file-misjudged-each-other.md).

**What was weighed.** Comparing with all earlier editions cannot tell a part from a file that went from 400 to 420 and back. The set of meters changes when a meter
is added. The path alone differs between machines.

**What is left.** A file that was edited or renamed is sent whole, since nothing tells which of its rows are new. Of the parts that an earlier release imported, only the last is known, and the others are sent once more.

**Cost.** About three more writers' names for each file, and a few more requests for each run.

**Tests.** The last tests of `crates/wavefront/tests/import.rs`, and `tests/finds/newcomer/unchanged_file_undoes_a_correction.py`.
