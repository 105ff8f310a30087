# A pause of the waves broke large reads off

- **Found by** `keyed_reads::a_read_that_has_begun_outlasts_a_runner_and_an_edit`, which failed now and then on busy cores, and 11 times of 12 on starved ones.
- **It showed** as a read of 600,000 keys whose JSON ended halfway, after an edit and the loss of a node.
- **Cause.** A node that has seen no saved wave for 2 s refuses all that it serves. On starved cores the edit held the waves for that long. A scan that has begun is of one saved wave, which its runners have set aside, so it needs neither waves nor a leader.
- **A wrong guess** was that the twin of the lost runner lacked its share. A trace of three failures showed the refusal in each. It also showed that a scan begins before a lagging twin has set its share aside. Asked for a page then, that twin said that it had none, and was never asked again.
- **Fix.** A scan that has begun goes on through such a time, and waits up to 10 s for runners that seem to be down, as they keep their shares for so long. A twin whose order still waits stays silent, and is asked again.
- **Cost.** If its node is truly cut off or its runners are dead, such a read now breaks off after 10 to 30 s without a page, and not within 2.
- **Left.** If a twin is already past the wave when the order comes, or is replaced before it gets there, the read rests on one runner, and breaks off if that is lost.
- **Test:** `keyed_reads::a_read_that_has_begun_outlasts_a_time_without_waves`. The twin's silence has no test of its own.
