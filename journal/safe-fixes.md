# Safe fixes of users' kinds

A user changed one constant and restarted node by node. `status --wait` succeeded, and at the second node all 412 values were quarantined. The right way took a copied type and a migration, and its rollback a second migration.

## Telling a changed program from a reactor that is not deterministic
Both make one copy differ. The options were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Hash each kind's machine code | It changes with every compiler and every neighbour, so no upgrade could roll |
| Run each kind on made-up inputs at the start, and compare the results | It needs no traffic. But it runs users' code on inputs that it was never meant for, and misses a limit that those do not reach |
| Replay the kept history on each node that has a new program | The surest, at a cost without bound for keyed kinds. `replay` does it on request |
| Never quarantine for one outvoted copy | A reactor that reads the clock would go on until two copies agree by chance |
| **Each node tells the hash of its program's file, and a copy that is outvoted by other programs is blamed itself** | It uses the votes that there are, and costs one read of the file. Programs without users' kinds send nothing |

Two things would still have cost the state:

- **A checkpoint could take the changed copy's state** while the outputs still agreed. After the rollback, that node would have started from it, with the same program as the others, and been quarantined. Such a copy's state now counts only once a twin's hash confirms it.
- **`settled` counted a runner that had given up** as level, since it had run all waves.

A reactor that gets no input during the restarts shows no difference. If all nodes then have the new code, nothing is quarantined either. The gap that stays is a first difference between `status --wait` and the next restart.

## Taking over a state of the same shape
If the shapes alone decided, `--drop-state` would no longer end a quarantine, and a script that relies on it would keep a state in old units. So the takeover only stands where the edit was refused before: with `--drop-state` the state is dropped as ever.
The graph records which reactors took over, since nodes work out later from two graphs alone whose state goes on. Kinds without state are replaced as before, since a replaced price goes on pricing its own times.
