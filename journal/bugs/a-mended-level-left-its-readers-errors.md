# A mended level left its readers errors

**Found by** a model tester, as a regression of [an earlier fix](a-mended-reader-of-a-level-showed-wrong-numbers.md).

**How it showed.** A `sum` of a dial got the dial's register instead, for all times. Its `total` and its `close` got all amounts, and stayed errors.

**Cause.** The edit spoiled all times in which the level was wired. Spoiling only those before its date would have given wrong numbers, since a `close` books a level's growth even during its error, and nothing told whether a total had taken values before the level was moved.

**Fix.** The mark of a level tells if that had never changed before. The reader records this, and a `so_far` or `close` then books no growth. Such a level spoils only the times before the edit's date.
Recording each value that a reader takes was the other option. It would have cost every reader of a level some work in each wave.

**Cost.** The readers stay errors if the level had changed before it was moved, if version 4 moved it, if the cluster comes from 0.3.0 or earlier, or if the date is only moved back by a second edit.

**Tests.** `edited::levels::a_level_that_becomes_a_total_mends_its_readers_from_the_date_of_that`, and `readings/dated_mend_of_a_level_stays_an_error`.
