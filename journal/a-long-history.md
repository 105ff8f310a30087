# A long history, and explanations without a search

**Problem.** History ended after 10 minutes, whatever the disks held. Each checkpoint listed all earlier ones, so a longer history would have made
them grow without end. `explain` searched backwards for a signal's last change, and had nothing to say once that had expired.

Figures are from one shared machine of 32 cores with a load of about 100, so they are rough.

## Finding an old checkpoint

| Option | Verdict |
|---|---|
| list them all | about 20 bytes each, every few seconds, in every checkpoint: quadratic on disk |
| a bounded list, thinned evenly, and nothing else | not enough. A read replays up to a hundredth of the history, which grows with the budget |
| follow each checkpoint's own list, like a skip list | not built. Each step decodes a checkpoint |
| pages of bookmarks in the log, as a tree | not built. Several reads, a new form of bookmark, and history expires in large steps |
| the thinned list, and every 64th block names the latest checkpoint | chosen. One more block is read, and it costs under a byte a wave |

The leader answers with what it knows, and the node that asked reads the block. If that fails, the coarse bookmark still gives the right values.
Blocks of format 1 have no signposts, and are served that way. A time is found by halving the waves between two bookmarks, a block for each step.

One node took 4.8 million updates a second for 5 minutes, and 527 checkpoints. Its log levelled off at 6.0 GiB. Reads by time of 30, 100 and 200 s before
took 0.13, 0.10 and 0.07 s. After a restart on that log it held 129 MiB.

A sweep of 100,000 seeds found a fault in the thinning. A new leader thinned its list before it had expired anything, and removed the very bookmark
at which its predecessor had made the history begin. When the nodes reported that wave, history jumped to the next bookmark. Thinning now follows
expiry, and spares the bookmark of the oldest named sink.

## What a long history costs

A node reads all of its log when it starts: **10.8 s** for those 6 GiB. I had taken that for the worst case, and it is not. 438,000 empty
waves in 44 MB took 0.35 to 0.65 s, so 6 GiB of them would take 50 s or more, against a promise of 60. So history is also held to one wave for each 512 bytes of the budget.
The better cure is a summary at each segment's end, so that a start reads only the newest. It is not built: the anchors verify a restart by the whole folder.

## The last change

| Option | Verdict |
|---|---|
| search backwards, as before | takes as long as the signal has been quiet, and ends with the history |
| halve over the checkpoints' output hashes | not built. Sources have none, each step loads a checkpoint, and it ends with the history too |
| hold history for alarms that are on | not built. One forgotten alarm would fill the disks |
| each signal saves the wave of its last change, and an alarm how it rose | chosen |

It goes into the bits above the output hash, so states of format 1 read as "no change on record". A signal that has changed takes 3 bytes more in a
checkpoint if it is a reactor, and 7 if it is a source. The crossing is noted by the engine and not by `threshold`: it is the wave in which a reactor
with one input and a bool value set the timer that then raised it. So users' alarms get it too, and no kind's state changed its shape.
At first it saved only the input's value, and took the name from the graph. The same sweep showed an alarm that was rewired while on, and
whose explanation gave the new input the old one's value. It now saves the name and the limits too.

| `explain` on Halvard's graph, three runs | the release | now |
|---|---|---|
| 3 nodes, an alarm that rose 240 s before | 0.33 to 0.70 s | 0.08 to 0.11 s |
| 7 nodes with delays of 1 to 50 ms, 150 s before | 0.70 to 0.75 s | 0.35 to 0.38 s |
| there, the grid's total, which changes in every wave | 0.28 to 0.30 s | 0.81 to 0.92 s |
| one node with 6 GiB of history, after the rise had expired | | 0.10 s |

I did not reproduce the 28 s that had been reported. The third row is slower. Both builds replay twice for it, and they differ in much else, such as
where checkpoints' states lie. I have not profiled it.
