# Checkpoints and repeats took the last room from a named sink's commit

**Found** by the simulator: 8 of 160 seeds of `room-of-disks-that-do-not-count` failed.

**It showed** as a cluster that saved nothing until its disks were enlarged, though the sink was ready to commit.

**Causes.** A checkpoint's part in the log was never held against the room beside a sink's history. So checkpoints went on while writes were refused, also on reports from before the last one, and a new leader began one before any report. One of their blocks then fitted on too few disks, and no later wave could be saved.
And each change of the roster has the unsaved blocks sent again, which a node stored again each time.

**Fix.** While a sink is overdue, a checkpoint begins only if it fits twice. It waits for fresh reports when room is short, and for the term's first saved wave if there are named sinks. A node acknowledges a whole copy that it has synced under the same ballot, and writes nothing.

Some of the failures were the simulator's own. Its operator dropped a sink during an outage, and never repeated the refused command. It now does, while the status rightly warns of that sink.

**What was left,** until [a later fix](a-checkpoint-filled-a-disk-that-was-needed.md): about 3 seeds in 100 failed. A minority of the disks is full, others are wiped, and two elections in a row each save a block of a twentieth of a disk again. Chunks of a 64th of the tightest disk, one at a time, did not help: 6 of 60 seeds failed, against 3.

**Cost.** With named sinks, a new leader's first checkpoint begins one save later.

**Tests.** `a_block_that_comes_again_is_stored_again_only_for_another_ballot`, and that scenario. The rules for checkpoints have no test of their own.
