# A jump of one second expired readings

**Found by** a model tester.

**How it showed.** All clocks stepped back 5 s, and then showed a date 60 days ahead for a second. Yesterday's readings were gone.

**Cause.** Any jump was believed while wave time was ahead. The minute of doubt also ran from the last agreement, so a small jump, or a minute without a majority, let a large one through.

**Fix.** [Each time must itself be shown for a minute](../what-moves-the-median.md), unless the clocks return to where they were.

**Cost.** Clocks that were slow for long, or across an election, may be followed a minute late once they are mended.

**Tests.** `a_short_jump_is_not_followed_whatever_came_before` and `clocks_return_at_once_to_the_time_that_they_have_kept_for_longer`.
