# Room that is owned

## The problem
Only a whole checkpoint is sure to free the disks, so a cluster that loses the room for one is stuck until an operator makes more. Its writes stop, and no rebooted node votes again.
The leader tried to keep that room, by a count of its own. `log-leaves-room-for-a-checkpoint.toml` passed only on picked seeds: 25 of 60 failed on its disks of 155 KB, and 13 of 60 on the 280 KB that it had at 0.3.0.

Those were two kinds of failure. In most, the state had grown past a third of the disks, and the leader had given the room up on purpose so that writes could go on a little longer.
In the rest the state fitted, and something had taken the room that nobody had granted.

## The rule
The room for a whole checkpoint is never given to anything else. Whatever cannot be deleted needs *credit* beside it.

| Who took the room | What it does now |
|---|---|
| Records' frames, repeated blobs and blocks. In a checkpoint the leader counted 128 bytes a wave, and the disks took about 400 | Nodes report what they really hold, less the blobs of unsaved checkpoints, at all times. The leader's own count is gone |
| Shards, which were told only whether there was room | Each gets bytes, takes batches one by one against them, and gets none back without a leader |
| The backlog that meets a new leader, which had no limit until the first reports | Its own disk stands for the others |
| Refills, by a guard that allowed half of the budget. One blob that is dated ahead holds a whole segment | A refill claims all of its segment if the floor holds any of it. On a crowded disk it never shares one with new waves |
| A disk that was fuller than the median, unseen until a fault made it needed | Any disk as large as the needed ones keeps its room too. One that does not count yet stands for none |
| The state itself, as it grew | A batch costs its bytes and what it may add to the state. The state that results must fit twice |
| History that was being deleted, on another thread than the append that counted on its room | An append that finds no room waits for the deletions, and tries again |

## What each step gained
Seeds of the 155 KB form that failed. From the second row on, the simulator's operator doubles a disk when a client is told that the disks are full, if it lacks three times the last saved state, as the guarantees assume.
Without that no design can pass: these states grow to 130 KB. Refusals on any other disk still count as stalls.

| | failed |
|---|---|
| before | 25 of 60, and 4 of those with a state under a third |
| true reports, shards' credit, growth, and the operator | 13 of 60, all under a third |
| refills in segments of their own, and the fuller disks | 4 of 60 |
| credit from the start of a term | 3 of 420 |
| a refill claims its whole segment | 0 of 300, in the seeds that had those three |

**Wrong guesses.** I took the shards and the state's growth for the cause, as the earlier entry had. Mending only those left more failures with small states than before, since the refills' new claim was at first too generous.
Splitting a refill at the floor did not work: the block that names a state's blobs often names a batch that is dated ahead too.

## Rewritten keys
`rewritten_keys_fill_the_disks_for_good` has disks of 3.6 times a first load, and its state grew from 3.0 to over 5 MB. No accounting fits that twice. Two kinds of dead bytes did it.

- A table's upper levels added a third. The level above the bottom now has an eighth of it and not a quarter, so they add a sixth. The signals then had about 4.2 MB. Merges into the bottom write twice as much. I did not time that: [tracked-tables.md](tracked-tables.md) has 110 bytes a write for a ratio of 8 throughout, against 84.
- The cell's state was still 5.1 MB, in 3 of 7 runs. Small pages die as they are merged into large ones, so their packs stayed nearly half dead, and a save could afford to rewrite packs only for new *small* pages. New large ones now pay for that too.

Merging all tables for a whole checkpoint would need that decision in the log, and would make the checkpoint that frees the disks the slowest of all.

## Options that lost
| Option | Why not |
|---|---|
| A reserve of two more shares, in a file | With the state that is all of a disk of the documented size. Every user would need a third more |
| Sinks may hold a quarter of the rest, so that any drain fits and needs no check | Three times the disk for the same outage of a sink, to spare a rare command a refusal |
| Admit every drain, and let it wait for the sink | From six nodes to five, disks go from 22% to 78%, and the drain stops all writers. So `check_drain` stays. It now names only a sink that has been behind the floor for 2 s, since each checkpoint leaves even a prompt one behind for a moment |
| Cells report their state's size with each wave | The size is known only once a state is encoded, and a user's reactor can grow by any amount in one wave, so it would still be late |
| Renew in small steps, so that the floor rises as in a ring and less room does | A checkpoint must write all that has changed, which may be all of the state |

## The cost
A state of over about two fifths of the disks gets no more writes. It used to get them until the disks were full, and then nothing could free those. So `full_history_costs_a_named_sink STATE=once`, whose state takes 43%, now always ends in that refusal.
In return a full cluster still takes backups and readmits rebooted nodes (`state_outgrows_the_disks REBOOT=1`).

## Left
- A disk that is smaller than most keeps no room, and a fault can make it needed.
- A measure that meets a large append shows the room too small by that much, for a second.
- Growth is still measured and not known. Writes that add far more than the last ones did can take the room.
- With a bare majority, the state must be written in whole copies, so on the least disks the floor cannot rise (`slow_reboot_of_minority_fills_disks FLOOD=strict`).
  The way out is a hole in the log: keep the old checkpoints' blobs and the blocks that name them, renew only what is newer, and delete what lies between. Gaps, anchors, the scrub and archives would all have to know of it.

## Days until full
Each node samples what it has left for writes, and takes the median of the falls between samples that are half of its window apart. The window grows to a day or two, since meters often send once a day.
It is on the nodes and not on the leader, so that an election forgets nothing. The used bytes would say nothing, since history fills any disk to the same level.

## Seed 973
It was listed as a matter of a tiny cache of pages, which was a wrong guess: it has no pages. The simulator's operator had doubled five of eight disks. Three nodes then lost theirs, so a majority needed two of the small ones.
Those were full of what a named sink was owed, and three elections' rosters and blocks had taken their reserves, so the sink's commit could not be saved either. It is the first case under "Left", and is kept as `scenarios/open/lost-disks-need-the-smallest.toml`.
