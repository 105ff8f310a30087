# What may move the median of the clocks

## The problem
The median went by a majority of the wall clocks, but three side doors did not. A new leader took any one voter's reading of the last leader's time.
It took that reading for agreed, even if the last leader had only had a lower bound. And while wave time was ahead, every jump was believed.
All rested on the steady clock being right, which it is not while a clock slews: Linux changes its rate by up to a tenth.

## The choice
The median steps ahead at once only to a time that it has a recorded reason to expect. Any other time must be shown for a whole minute.

| Expected | For how long |
|---|---|
| Up to the latest clock that was heard, while the median is only a lower bound | Until a majority agrees, or all are heard. Meanwhile heartbeats carry no time to hand on |
| The time from which the clocks were set back | As long as they had kept it in this term, and a minute at least. Unless they had jumped to it, also until they catch up with wave time |
| Wave time, or the time that it saw the clocks leave, for a leader that takes over while wave time is ahead | Until the clocks catch up, and a minute at least. [A minute alone was too short](bugs/repaired-clocks-set-readings-aside.md) |

At an election each voter vouches for the later of its two clocks, and the leader takes what a majority vouches for. A voter without a reading of its own vouches for
eight ninths of the time without a leader by the best reading, which no slew can overstate. No message has changed.

| Option | Why not |
|---|---|
| The least of the readings | A heartbeat that was held up understates, and the right time would then be doubted for a minute |
| Only the wall clocks | One clock that has stepped back would hold the time back in each failover |
| Doubt every jump ahead | A step back of a second would get live readings set aside for a minute |
| Believe any jump up to wave time | After clocks were days ahead, a short jump would still close periods |
| After a restart, trust the one clock of two that is not behind the log | The log itself may be ahead. The first wave waits 0.3 s for a third clock instead |

These were weighed on paper; only the chosen one was built.

## What cannot be had
With a bare majority, two clocks that drift apart look the same whichever of them slews. The median keeps within half a second of the earlier, since a lag is made up
when another clock is heard. A clock that *steps* back is still ignored.
