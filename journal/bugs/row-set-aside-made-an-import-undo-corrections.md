# One row that was set aside made an unchanged file undo corrections

**Found by** reading the code for other ways in which an unchanged file is sent whole.

**How it showed.** A file had one row too far ahead. Every run sent all its rows, and put back a reading that had been corrected.

**Cause.** To have that row sent again, a run ended the file's edition.

**Fix.** The next run finds the rows in the cluster's list, and sends only them. One that then counts gets a mark, so it is not sent a third time.

**What is left.** If the list of 1,000 no longer reaches back to the file's waves, nothing tells which rows count. The run fails, and says that the next sends the whole file.

**Cost.** One writer's name for each row that counts after all.

**Tests.** `only_the_rows_that_were_set_aside_are_sent_again` and `rows_that_were_set_aside_are_not_forgotten_when_they_leave_the_list`.
