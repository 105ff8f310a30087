# A retune or a dry run ended the majority, since authors' code ran unguarded

**Found by** model testers of changes and of the newcomer's path.

**How it showed.** A panic in `cost_ns` ended one leader after the other. The check of alarms ran reactors on an HTTP thread with 2 MiB of
stack: a sound one aborted the node, and one that hung spun for good. A founder hung or aborted without a word.

**Cause.** Each caller had to remember to hand the engine a watchdog, and only jobs had one.

**Fix.** Every call goes through `graph/src/guard.rs`, which catches panics and marks the thread's own `Watch`, so no caller passes anything.
Threads that are no workers hand the work to a watched thread with `isolate`, and wait (`node/src/workers/errands.rs`).

| Call | Where it runs | Guard |
|---|---|---|
| `react`, in a wave or at a start | cells, replays, the leader's job for a change | worker |
| `react`, in the check of alarms | `POST /v1/graph`, `up`, the founder; the leader's `Prepare` | `isolate`; worker, whose failure refuses the change |
| `react`, as a price of the past | its reader's run | worker, which blames the price |
| `react` and restores, in `Genesis` | the founder, `up --restore` | `isolate` |
| the state's serde | saves and restores of cells, of replays (`history/evaluator.rs`) and of changes | worker |
| migrations, and conversions of saved values | the leader's job for a change | worker |
| conversions of values that are on their way | the leader's own thread | `isolate` |
| the params' serde, `check`, `cost_ns`, `Default`, a source's `initial` | wherever a graph is checked | as the check of alarms |
| the same, for a graph that was checked | `Unpack`, a new leader's own thread, earlier prices | panics are caught, and it has the stack that it had in the check |
| `cost_ns` | cuts, and each wave | the same. The check has made this very call |
| a `Custom` type's serde | HTTP and gRPC writes; restores of sources; reads in `react` | `isolate`, once for a batch; worker |
| the same, for the digests of a batch that does not fit | HTTP and gRPC writes | `isolate`, once for each type. `guarded_code.rs` found it unguarded |
| `set_aside`, `history` | cells and replays | worker |
| `Drop` of states, of their copies in a save, and of params | any thread | sent to a janitor, and not waited for |
| serde and `Default`, to find shapes | the program's start | panics are caught. It depends on no input |

**Cost.** A batch with `Custom` values takes one hop between threads. A value that hangs its type holds up that client thread for the time-out.
A stopped thread keeps its memory, so after 16 such threads a node refuses `Custom` values, and after 16 hanging drops it leaks states.
`replay` and `explain --archive` are no nodes, and catch only panics.

**Tests.** `guarded_code.rs`, `tests/finds/changes/panic_in_cost_ns_ends_nodes.py` and `tests/finds/newcomer/alarm_check_runs_reactors_unguarded.py`.
