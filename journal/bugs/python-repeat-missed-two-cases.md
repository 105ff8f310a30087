# A Python repeat went wrong after equal rows, and with a narrower token

**Found by** a model tester of the fixes, as gaps in that of `python-repeat-counted-a-batch-twice.md`. 0.2.0 has both.

**How it showed.** A refused row was left out, and an equal one was saved after an edit. A long repeat then counted its last row twice.
And a repeat with a token that had lost a source called a saved batch `Denied`, after which every batch was `Rejected`.

**Cause.** The equal row looked like a retry, so the note was withdrawn, and the repeat had one row more than there were numbers.
A denied batch is not compared with the saved one, and the client dared not assume that it was the same.

**Fix.** The note moves on to the end of the run of equal batches, where a repeat that has one too many meets it. A denied batch whose number is used, and which has no note, gets `AlreadySaved`.

**What cannot be mended.** Which of the equal rows gets the error. A retry and a left-out row make the same calls, and a repeat that begins at either has the same `next_seq`.
So the find's script asks for exact totals, and for each error in its order and place, except that the repeat's may be on the second of the equal rows.

**A gap in that fix.** If a different batch was refused between the two equal ones, a repeat looked for its note one number too late, and counted rows twice.
Moving all notes on would have left a million for a retried list of a thousand rows. Now a run works out which batches a repeat can bring to each number, and leaves just those notes (`_leads.py`).
A retried list of 30 rows leaves at most 90, and 60 of the tallies below. The first version failed in 1% of 200,000 drawn programs on a model, as it did not take a successful retry for one call. The second failed in none.

**A second gap.** If the first run ended before any other batch was saved, a repeat that was ahead counted its last row twice (`--last`).
No client can know what is right there. One job leaves out a row and saves an equal one. Another retries its first row, and dies before an equal second one. Both make the same calls in both runs, and only the second is to save two rows.
Now a run tallies the refusals that it went on from, and its repeat gets as many, with their cause, before an equal batch takes a new number (`_doubts.py`).
The first job leaves the row out again, and the second retries. A repeat that stops while it may be ahead passes that on to the next run.
The first version did not store how many refusals had been given, so a job that writes one row in each run could be refused for ever.

**Cost.** A new row can get such a refusal, and must be written again. A retry of a refused batch takes two more requests, and a named writer that starts past 1 takes one.

**Tests.** `test_a_repeat_counts_no_more_equal_rows_than_were_saved` and the four after it, the test of the narrowed token, and in `tests/finds`: `clients/python_repeat_of_equal_rows_counts_twice.py` and
`connectors/python_repeat_with_narrower_token_jams.py`.
