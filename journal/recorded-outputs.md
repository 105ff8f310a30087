# Recorded outputs

## The problem
A value that a sink had seen could change once both its voters were lost. [Only a save before the sink gets it](what-no-vote-can-mend.md) prevents that.
So the log now has a hash of each wave's outputs, a *fingerprint*, for each cell with users' kinds. [The architecture](../docs/architecture.md#comparing-users-kinds) has the rules.

## Who waits for the save
Only the last of these was built.

| | |
|---|---|
| Each runner, before it releases | The simplest. But each step of a path pays a save, and an edit never ends, since no block is made while it holds the waves |
| Clients, and each consumer checks what it took against the log | A cell that took a lost value differs in later waves too, so hashes would have to be chained along all paths, from a base that runners do not share |
| **Clients, with a retrial** | One save, however long the path. Cells take waves that the log lacks, and forget them if the value may change |

## Why it holds
Within a course, [the jury's rules](two-of-three.md) give a wave one value until two jurors are lost. A runner that releases alone counts as two. The block that logs the second loss finds the wave in one of two states.

- It is logged. Runners under a later jury ask for the fingerprints, and release nothing else.
- It is not. Then no client has it, and that block begins a new course, in which all who took the wave have started again.

An edit's block stands for the fingerprints of the last waves before it, since it has all states that came of them.

The model has both rules, as `precedent` and `retrial`. With `--recorded --runners 2 --nodes 2 --changes 4 --losses 2` it is safe in all 113,761 states, and breaks without either.
A search with three nodes and `--give-up` was stopped after 30 s. The model has no lone runner.

## When new copies differ from the log
A fingerprint names no reactor, and a hash for each reactor would about double the log. So the waves are withheld from all that depends on the users' reactors of that cell or of those downstream.
A reactor is quarantined too if a ballot names it, or if the cell has no other. Stopping all would end thousands of sound bills for one that has changed.
But [a copy that still gives the logged outputs](bugs/two-differing-copies-withheld-sound-siblings.md) names the reactor, and vouches for the others.

## When a quarantine voids the fingerprints
A withheld wave runs again with one reactor as an error, so the cell's hash can no longer be compared. Its other reactors were spared all the same, and a second faulty one could change a value that a sink had seen.

| | |
|---|---|
| Withhold those waves from all users' reactors of the voided cells | One line. But it takes back the fix above: twelve sound reactors beside one faulty would lose their waves again |
| A hash for each reactor | About doubles the log, as before |
| **Spare a cell only if a copy that gave all logged outputs votes again, and hold it to its earlier vote** | A process already keeps its votes until the checkpoint. The quarantine now frees them only for the signals that it changes. Every pair has that copy, so no spared value can change |

Only a unit test shows the held vote. The simulator's faulty reactors differ by process, and none differs between two runs in one process.

## Costs
The simulator, five nodes, a chain of three reactors beside one of a user's kind, 100 batches a second. The figures are each of three seeds' median from write to sink, in ms.

| links | before | now |
|---|---|---|
| 0.1 to 0.3 ms | 1.8, 1.5, 1.6 | 2.5, 2.3, 2.3 |
| 1 to 50 ms | 45, 106, 59 | 82, 198, 90 |

- A fingerprint takes about 16 bytes of log, or 7 if nothing changed. A write is followed by up to one more wave for each such cell that it reaches, as the pace allows.
- The last waves before an edit reach their sinks only when its hold has ended.
- When two jurors are lost at once, or a lone runner moves, all streams start again, and so do the cells downstream that were ahead of the log. Each retrial stays in the list of quarantines, with a few bytes for each cell.

## What went wrong on the way
- Sinks lagged as much as checkpoints, so runners with little memory dropped frames that no sink had had, and a sink that reconnected needed a replay. They now keep them for up to a second more.
- A watch gave up the old program's last frames just before it could have had them, because it counted the hold as their delay.
- The extra waves thinned out the cells' mean costs to a quarter, and busy cells no longer moved.
- To tell a hang from a slow replay after a restart, we first asked whether the cell had stood still for 450 ms at the end of the log. That missed three seeds of four. Now the first try has the usual time-out.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

Those rules keep a value while one juror that agreed on it stays. So that it outlasts them all, the log has a *fingerprint*, a hash of the outputs, for each wave of a cell with users' kinds.

| Rule | Where |
|---|---|
| Runners report what they release, and the leader logs it once two have | `dataflow/clerk.rs`, `control/runners/register.rs` |
| A client gets a wave once its fingerprints of all such cells upstream are saved. Cells do not wait for that | `serve/watch.rs`, `serve/scans.rs` |
| On a wave from before a juror left, a logged fingerprint decides in place of the ballots | `dataflow/twins.rs` |
| If copies differ from the log, the verdict waits up to a second for one that does not. Its ballot names the reactor, and it votes when the waves run again | `control/runners/quarantine.rs` |
| When a second juror is lost before a wave is logged, a *retrial* has all who took that wave forget it. It is a quarantine that stops no reactor | `control/runners/seeding.rs` |
| A checkpoint takes a state only once the leader has the fingerprints before it | `control/checkpoints/states.rs` |

## What is left
- If no copy bears the log out within a second, sound reactors lose the waves that a sibling in their cell no longer computes. A second hash that locates one differing reactor would fail as soon as that has a reader in the cell.
- If copies differ from the log on a wave before a checkpoint that a new leader has whole but does not know to be saved, there is no verdict, and the cell stalls (`scenarios/juries/all-err-behind-a-checkpoint.toml`).
- On three nodes, one copy that matches the log is still not enough. It has no twin for the next wave, as the outvoted copy cannot reach its state.
- `history_gone` does not tell withheld waves from expired ones. The nodes' logs do.
