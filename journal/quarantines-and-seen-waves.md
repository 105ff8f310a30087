# Quarantines and waves that were seen

## The problem
A reactor that hangs in wave 4 must become an error from wave 4, since it has no value there. The leader allowed that once all present runners were
stuck and none had reported the wave. Each new leader began that count at 0. A sink got 200 in wave 4, all nodes restarted on a busy processor,
the replay ran out of time, and wave 4 became an error.

## What cannot be had
After a crash, "it finished and a sink saw it" and "it never finishes" leave the same log. Telling them apart needs a save between computing a wave and
emitting it, which would about double the latency. Without one, the cluster can wait for ever, or decline to say what the wave held. So the design
proves the wave unseen where it can, waits longer where it cannot, and in the end withholds.

## Options
| | |
|---|---|
| Reach back only to the leader's own waves | Safe, but a hang beside a change of leader would withhold waves, and that is one ordinary fault |
| Log a suspicion after 250 ms, and hold slow results until the log frees them | Every slow wave pays a save, and a fault in the first 250 ms still leaves no proof |
| Ask the nodes what their sinks have seen | The node that was cut off is the one that matters |
| **Log each cell's processes** | Chosen. Only this one was built |

A process gets no state or share until a saved block names it. Any leader then knows all who may have run a wave. A wave leaves a cell only
when [two agree](twins-that-disagree.md), so the word of all but one suffices, and any single fault leaves a proof. A new runner waits one save
longer. Graphs of cheap standard kinds log nothing.

Replays of history are runners too: a past read on a fast machine could have been the first to finish the wave. They now stop at the last wave that all cells have
released. Each beat counts the saved quarantines, and a node whose view has fewer takes no further mark. That replaced a second list of quarantines and a
special answer, which had covered only a replay's start.

A quarantine that reaches back starts a new course, as a new term does, and the wave that logs it is not dealt until it is saved. So no
frame from before it can be mixed with one from after.

## Results
| | before | now |
|---|---|---|
| The restart on a busy processor | wave 4 is an error | wave 4 is 200, and nothing is quarantined |
| A hang, and the leader cut off 0.9 s later: longest wait at a sink | | 1.3 s, nothing withheld |
| The same, cut off after 0.2 or 0.5 s, five runs on a busy machine | | 1.2, 1.3, 1.8, 2.1 and 2.4 s; the watchdog waits longer for a reactor that shares its processor |

In the simulator, three nodes with links of 1 to 50 ms met one fault (kill, power loss, partition or pause, of each node) from 0.4 s before a reactor
began to misbehave until 1.2 s after. Of 216 hangs, none had waves withheld. Of 216 disagreements, 51 had: a twin that is gone may have agreed.
Among drawn seeds, which crowd their faults, a hang placed just before one had waves withheld in 150 of 600.

## What went wrong on the way
- A runner that had failed with more time waited for its twins, and they started again every 10 s. Two seeds in 1,000 never came to a verdict.
- Withholding started every cell again, so two slow reactors reset each other's long tries. Now only the cells downstream start again.
- A runner that replaces a dead twin during a hang would hang for its own second, and the proof would wait for it. It now gets no state while its twin's job looks like a hang.
  At first that ended when the twin gave up, and 57 of 360 simulated partitions during a hang took over 1.8 s to a quarantine. Now one does, with 1.84 s.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md).

A reactor is quarantined if no two jurors agree on its outputs, or if it runs past `reactor_timeout_ms` or overflows its stack. Its value
is an error from the wave that it could not release. The leader first proves that no client has seen that
wave: the log lacks its fingerprint or, in a cell without those, the runners' reports show that no two have released it. If it cannot, the runners get ten times as long, and after that the waves up to the present are withheld from the reactor's dependents.
That voids their cells' fingerprints. So the other users' reactors of such a cell keep those waves only if a copy that gave all logged outputs votes on them again.

## What is left
When both runners are lost during a real hang, the cell's other signals wait for ten time-outs, and no checkpoint completes meanwhile. A shorter wait would stop sound
reactors on slow machines for good. Running the rest of the cell past the slow reactor would need progress for each signal.
