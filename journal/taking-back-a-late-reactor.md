# Taking back a reactor that is far behind

**Not built.** This is a design from reading the code.

## The problem
An edit holds the waves until every cell has run the old program's last one. A cell that is minutes behind, or whose wave ends its node, never gets there. So the edit that would remove the cause fails.

Today a node halts a user's reactor that an edit on offer drops, once that has spent ten time-outs on one wave. That covers neither standard kinds, nor many short waves, nor a node that dies first.

## The design
A quarantine already has nearly all that is needed. It makes a reactor an error from a past wave, is in the log, has the cell run again from its checkpoint, and holds in replays. So the leader should issue one itself, and not wait for a runner to give up.

1. Judge the edit first, from the latest checkpoint and not from the hold's states. Nothing may be stopped for an edit that is then refused. An edit whose judgement needs newer states goes the usual way.
2. If a cell that owns a dropped reactor is more than 2 s behind, log a quarantine of those reactors from the wave after the last that any runner of the cell has released. Its cause names the edit.
   Runners go on meanwhile, so it must be a withheld one, unless the leader first fences the cell's runners and hears where each has stopped. A runner whose node keeps dying has released nothing since its checkpoint.
3. A node that starts must hear of that quarantine before it runs the wave again. It does, since the view comes before the seed.
4. Runners abandon their jobs and start from the checkpoint. A running job of standard kinds must check a flag between parts, or its memory stays taken.
5. The cell catches up without the reactor, and the usual hold follows.

## Why it is not small
- **Readers that stay.** An edit may rewire a total away from the reactor that it removes. That total misses the stopped waves' amounts, so it must be restated from readings in the edit's wave, or the edit needs `--drop-state` for it.
- **A retune is no removal.** The revert of a `model` whose `every_ms` is too short keeps its state, so it would have to be offered as a replacement with `--drop-state`.
- **The cost may lie upstream.** A bill is slow because of its reader's grain, which a quarantine does not change.
- **Ten seconds** also need a young checkpoint, since the cell replays from it.
- The quarantine's rules on withheld waves and on leaders' changes are checked by a model and by the simulator's oracle, and both must learn of a cause that is no failure.
