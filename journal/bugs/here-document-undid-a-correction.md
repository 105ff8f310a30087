# A long here-document undid a correction

**Found by** a model tester of the fixes.

**How it showed.** Three here-documents of over 64 KiB gave a reading as 900, 9 and 900 through `/dev/stdin`. It ended at 900.

**Cause.** bash passes such a text as an unlinked file. Its real path could not be found, so `/dev/stdin` stood in. All three passed for one file, which may take back its own corrections.

**Fix.** A file without a real path is known by its content, as a pipe is.

**Test.** `tests/finds/import/heredoc_undoes_a_correction.py`.
