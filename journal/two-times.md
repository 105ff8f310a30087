# Two times in each wave

## The problem
With only the founder's clock 6 h ahead, wave time followed it. Once that clock was mended, wave time stood still, since it may
never fall, and a delayed alarm never fired. The same followed when most clocks were ahead for 90 s. Nothing was logged, and
100,000 seeds had passed: the simulator began its faults only after the founding, and judged time only while it trusted the clocks.

There were three causes. The first block took the founder's clock. The leader took the median of the nodes that were *up*, so two wrong
clocks of five won while two right ones were away. And one number had two jobs: to measure how long things take, and to tell the date.

## The choice
Each block logs the clocks' median beside wave time. Wave time is the greater of the median and its own last value plus 51% of the time
that has passed. Calendars use the median, and delays, windows and staleness use wave time.

The leader moves the median only as far as a majority of **all** members is beyond it. Any majority holds a right clock, so a minority
cannot move it, whoever is heard. With all heard, this is the plain median.

| Option | Why not |
|---|---|
| Let wave time fall | It is promised never to, and every window, delay and ending writer's name relies on that |
| Exactly half speed | A steady clock that is 0.1% slow would break the promise |
| Believe a jump ahead at once | It cannot be undone: five seconds of a wrong time server would close a day's periods and cost two days at half speed. So the minute's wait stays, unless wave time is ahead already |
| Wait a minute before a jump back, too | The price would be wrong for a minute after the clocks are mended, and a step back can be undone |
| A new field in the block | Postcard does not describe itself, and old blocks are copied into new records. An appended edict takes 3 bytes and leaves old blocks as they are |
| Run calendars in every wave while the two times differ | That is twelve hours of it after a jump of six. A block says whether the median fell, and only that wave wakes them all |
| Let beats carry wave time, as before | A follower keeps the greatest reading, which at half speed is the oldest. The next leader would jump back to the full lead. Beats now carry the median, and a number that rises when it is set back |

These were weighed on paper; only the chosen one was built.

## What it gave
Five real nodes under `faketime`, one run each. With the founder 6 h ahead, wave time was within 0.1 s of the truth throughout, and the alarm fired.
With three of five 6 h ahead for 90 s and then mended, the tariff was right again at the next look, 3 s later, and an alarm with a delay of
2 s was off after 3 s and on after 5.

## A wrong guess
I first made the simulator demand the right time whenever most members' clocks were right. The regression `wrong-clock-beside-newcomers` showed
that this cannot be had. After a power cut, two of three nodes return with clocks 3 s apart, and nothing tells "one is behind" from "one is ahead". The
leader takes the earlier time, which can be mended later. So wave time is now checked never to be *ahead* while most clocks are right, which
is stricter than before, and never to be behind under the same conditions as before.

## What is left
A writer's name with `@until-` ends by wave time. By the median, a name that was forgotten could come back to life and have its batches applied twice.
So while wave time is six hours ahead, a new name must last longer than that.
