# Estimates give way

Model testers showed invoices of 210 for 19,210, 1,300 for 450, and 0 for 480. In each an estimate, or a gap, had beaten an actual reading.
The options below were compared by reasoning, and none was timed. All of it belongs to version 7.

## A correction without an end

| Option | Why not |
|---|---|
| Revise the interval that counts when the correction arrives | Which one that is depends on the order. |
| Give that interval the correction's rank too | A third interval of a revision in between then wins in one order and loses in the other. |
| **Rank intervals by what was sent for them, and show the correction in the winner** | Chosen. What counts is a pure function of what was last sent. |

The series keeps what is shown, so no reader changes. A table keeps what was sent where that differs. A displaced estimate beats nothing, so a change can reach a neighbour's neighbours.
The source reads the overlapping stretch around a change and ranks it whole. It skips an interval that was beaten and stays so, or each late reading under a year's estimate would read a year.

An interval that overlaps expired readings may cease to count, but never begins to, since what beat it may be gone.

## Dials

| Option | Why not |
|---|---|
| Only the track takes estimates back | Its marks would list them all. Series, gaps and invoices would still show them. |
| Only the source displaces them | It cannot know whether the next actual reading is a glitch. Low estimates would still set the pace by which that is judged. |
| Any later actual reading displaces all estimates | Every good estimate's invoice would be issued again. |
| **Both: the source displaces those ahead of the next actual reading, and the track judges actual readings alone** | Chosen. |

The track remembers only the last estimate. If the next believed reading lies beyond it, the rest of the rise follows it. Otherwise one amount offsets all that the estimates added.
So the total is that of the actual readings, also after a glitch or when the estimates have expired.

An estimate that starts a dial is the exception, since no actual reading gives the start.

| Option | Why not |
|---|---|
| Always take it as an actual reading | After a removal it may be of the old meter. The jump to the new one was billed as 888,010 for 40. |
| Drop a first rise that is beyond a new meter's reach | Built and undone. A household's month in Wh is beyond it, so 480,000 became 30,000. |
| Count any jump from it only at the pace of the next rise | A home that stands empty after its first reading would lose real use. |
| **Ask for that pace only after a removal, and list the jump that fails** | Chosen. Elsewhere an exact estimate gives the total of an actual reading. |

A reading of 0 displaces no estimate, since it may be a blank. The next one that is not 0 decides.

An estimate beyond the dial's reach adds nothing. A first draft doubted none, and a model tester got 895,010 billed for 30 when such an estimate was its meter's last reading.

The track goes by a grade that the source stores with each reading, and knows no version. So the raise, and an edit that adds a `register`, only change grades, and readers follow those as corrections.

## The raise

Version 6 has no index of its estimates, so the raise reads the kept readings of dials, and of keys with intervals. A part reads 262,144 a wave, key by key, so a large source is restated over many waves.

## What failed

The oracle rejected the first draft twice. An invoice had asked its own terms whether a dial was taken out before an estimate, and an edit changed that answer for expired readings. It now asks the source's registers.
And a young interval was set aside because it overlapped a loser beside expired readings. No new value can make a loser count, so that is now taken.
