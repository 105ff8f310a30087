# A named sink that committed nothing lost its history once that filled the disks

**Known** since 0.2.0, which documents it as a limit.

**How it showed.** The sink's wave got 410, after the warning `sink_at_risk`.

**Cause.** New writes went first: a full disk deleted its oldest waves, whoever needed them.

**Fix.** Nodes report the waves beside which the state would not fit once more, and those beside which the log may not grow. If a named sink needs them on most nodes, writes get 429
with its name and the remedy (`control/arrears.rs`). Nothing is renewed meanwhile, and a checkpoint that would take over a 32nd of a disk waits. The default limit of 8 GiB no longer
applies to what a sink holds. An operator who sets `history_disk_bytes` gets what 0.2.0 documents for it.

A sink that commits only the frames it gets, as the manual's example does, would stop all writes for good if its signals are quiet. So its node tells the leader up to where
it has nothing to commit. The node does not commit for it, since any reader may subscribe under a sink's name.

**Failed attempt.** Checkpoints at first went on at any size. On disks that held 4 s of writes, one of two runs still lost the history. In the other, a checkpoint of 1.5 MB followed the refusal.

**Test.** `storage/full_history_costs_a_named_sink`, also with `STATE=1` and `QUIET=1`. It set `history_disk_bytes`, and now has small disks and default settings. It also asks for the refusal,
a restart, and writes once the sink lets go. `LIMIT=1` is the case with the setting.
The simulator's operator commits for a sink that a refusal names, since writes are no longer owed before that.

**Cost.** One forgotten sink stops all writers, after the warning. So does one that leaves its last frames uncommitted for as long as no more come, on disks of under about five times the share.

**Left.** Other programs could still take the history, until [nodes had a reserve](../owed-history.md). That entry also keeps the position of a quiet sink.

**Still open.** With state on nearly half of each disk and a sink that commits only once, writes stayed stopped in 8 of 20 runs. The traced ones were documented refusals. `STATE=once` keeps that first form of the test.
