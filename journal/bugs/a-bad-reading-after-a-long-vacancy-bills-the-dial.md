# A bad reading after a long vacancy bills the whole dial

**Found by** a model tester of recent fixes. It is a regression of [an earlier fix](a-code-between-two-edits-erased-a-bill.md), and is open. 0.2.0 has it too, unless a good reading comes first.

**How it shows.** A meter rose from 500,090 to 502,090 while no `register` had it. It sent the next one 1, 2 and its true dial, and was billed 502,129 for 40.

**Cause.** The heir only doubts the vacancy's last reading, and forgets it once it believes another. The meter's return is then judged by the high from before the vacancy, and passes for a jump.

**No fix was tried.** The earlier fix was kept, since the bugs that it mended take plainer use.

**Test.** `edited::moves::bad_readings_after_a_long_vacancy_bill_neither_that_nor_the_dial`.
