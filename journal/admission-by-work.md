# Admission by work

## The problem

A region took as many bytes as it had lately finished in 300 ms. Testers got outputs 7 to 15 s late past that limit, and starved writers. There were four causes.

- **Bytes are not work.** The least limit, 16 KiB, is 3 s of a reactor that takes 0.4 ms for a key. A limit that was learnt on a cheap source held for a costly one in the same cell. With shards there was none.
- **A queue excused itself.** Small batches go on at twice their usual rate through a stall. Under overload the usual rate is all that the cells can do, so each long wave let in a longer one.
- **The limit was learnt too high.** A wave that was nearly finished counted in full towards the load of the next, but its time did not.
- **A batch needed room everywhere at once,** and others took each room as it came free.

## Options

| Option | Verdict |
|---|---|
| Hold receipts back until the outputs are near | Not built. It would keep the letter of the promise, and the outputs would be as late |
| Weigh bytes by declared costs, under one limit | Not built. No one rate of exchange fits both the 128 KiB at first and the tens of megabytes that are learnt |
| Count updates | Not built. A wave runs a reactor once for each key, so a busy key would be refused for work that it does not cause |
| **A second limit for each costly source, in distinct keys a wave** | Built. It begins at the declared cost and is learnt by the same code as the first. Other batches are not unpacked |
| Keep regions free for a writer of several | Not built. One stalled region would idle the others |
| **Let a batch that was passed over overdraw** | Built. The queue grows by one batch at most |

A user's keyed kind counts as 0.25 ms until it is measured. A price counts as one key that costs all its readers.

With shards each primary keeps the second limit. No message changed: it goes by the wave that all cells have released, or else by a region not being listed as behind.

## Wrong guesses

- **Only a wave that fills half the limit is long by its own load.** A queue of short waves was excused too, and then a wave of 2.3 s got in. Now no stall within 2 s of a full limit is excused.
- **That was the last cause.** With shards a wave of 1.7 s still got in, which showed the third cause. Mending it took the simulator's longest lag from 2.0 s to 1.0 s.
- **A batch must be passed over in each region where it overdraws.** It got 2 turns in 20 s, and the others 9. Now one region is enough.
- **On slow links it is enough to send no repeat behind its first copy.** That raised the large batches from 165 to 1,084 in 40 s, but a small write still waited 13 s. A quorum did without the fullest link, whose queue grew with the answers in it.
  Leaving blobs out of that link passed once, and then gave a wait of 33 s. Shares were pushed into it without a limit too.

## Readiness

A node is now unready and `stalled` whenever any output is over 2 s old. `/readyz` still passes while other reactors are on time and the late ones are at work.
All nodes see the same cells, so a load balancer would otherwise drop them all, and the alarms would wait for a repricing.

## What is left

[Each source now pays for itself](each-source-pays-for-itself.md), which has ended the late first bursts and the corrections after history.

- Each primary takes at least one batch, so many shards can let in more than 2 s of huge batches.
- Turns go by batches. A writer of many tiny batches to an overloaded source gets no more turns than those who flood it.
- Seed 16 of `scenarios/cases/slow-links-overloaded.toml` has an output over 2 s late since shares wait to be asked for behind a jammed link. Beginning that at 1 s, and not at 450 ms, passed all 28 seeds, but a real small write then waited 7 s in one run of three.

## Readiness, tried and undone
The status was made `stalled` as soon as any output was late, while `/readyz` still went by the leader's word that some reactors are on time. That word comes later, so for a moment a wholly stalled node passed the probe, and two tests of `health` failed. Both verdicts must come from one place.
