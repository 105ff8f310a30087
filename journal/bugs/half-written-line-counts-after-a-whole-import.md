# A half-written line counts although an import saw the file whole

**Found by** a model tester of the fixes.

**How it showed.** An import saw a file end with a line break. The next found 81 of 812 in its last line, and counted it on a `sum` source. The finished file was then refused.

**Cause.** There are three, all in `import/unfinished.rs`. The mark of a whole last line has no position, so a half line that reads like an earlier last line passes. The other mark hashes the first two lines, which change if the file had only its header. And the line break is looked for in undecoded bytes, which fails for UTF-16.

**Fix.** The marks are made from the decoded text. That of a whole last line has its number and the line before it. The other covers one line if the file has only one, and a later run looks for both lengths.

A file's [first import](rows-without-identity-count-twice.md) stays open.

**Test.** `tests/finds/import/half_written_line_counts_after_a_whole_import.py`, also with `--header` and `--utf16`.
