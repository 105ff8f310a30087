# A late reading missed a former level

**Found by** reading the code.

**How it showed.** A `total` had added up a level of undated updates, and an edit took the level away. A reading for the time before then changed nothing. Had it come before the edit, the total would have been an error.

**Cause.** The mark of a moved level had no date, so former readers could not heed it.

**Fix.** From version 5 on, the marks of a former level, and of all behind it, have the earliest date of their readings. One that lies before the end of the wiring spoils the same times as a timely one. A `close` issues each of those periods again, as an error that names it.

**Cost.** Up to ten bytes a mark, only behind former levels.

**Tests.** `edited::levels::a_late_reading_for_the_time_of_a_former_level_is_an_error`, and the two after it.

**Still open.** A level that an edit has made a running total is no former input, and nothing records that it was a level. Its readers lack such a reading, as they would for any input that was connected later.
