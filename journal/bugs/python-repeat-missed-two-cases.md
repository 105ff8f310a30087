# A Python repeat went wrong after equal rows, and with a narrower token

**Found by** a model tester of the fixes, as gaps in that of `python-repeat-counted-a-batch-twice.md`. 7880328 has both.

**How it showed.** A refused row was left out, and an equal one was saved after an edit. A long repeat then counted its last row twice.
And a repeat with a token that had lost a source called a saved batch `Denied`, after which every batch was `Rejected`.

**Cause.** The equal row looked like a retry, so the note was withdrawn, and the repeat had one row more than there were numbers.
A denied batch is not compared with the saved one, and the client dared not assume that it was the same.

**Fix.** The note moves on to the end of the run of equal batches, where a repeat that has one too many meets it. A denied batch whose number is used, and which has no note, gets `AlreadySaved`.

**What cannot be mended.** Which of the equal rows gets the error. A retry and a left-out row make the same calls, and a repeat that begins at either has the same `next_seq`.
So the find's script compares totals and the errors given, and not their rows.

**What is left.** If a different batch was refused between the two equal ones, a repeat looks for its note one number too late. If that is over 64 back, it counts rows twice:
`python_repeat_of_equal_rows_counts_twice.py --between`. Moving all notes on would mend it, but a program that retries a list of a thousand rows would then leave a million. That was not built.

**Tests.** `test_a_repeat_counts_no_more_equal_rows_than_were_saved`, the test of the narrowed token, and in `tests/finds`: `clients/python_repeat_of_equal_rows_counts_twice.py` and
`connectors/python_repeat_with_narrower_token_jams.py`.
