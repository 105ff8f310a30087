# The promises of 0.4.0, checked from outside

## The problem
`checks/run` covered only plain graphs. Keys, old readings on disk, rolling upgrades and the three copies of a user's kind had no record that an independent model had judged together.

## The design
`checks/run-keyed` reuses that check's nodes, faults and record, and has [a model](../checks/keyed/model.py) that was written from the manual alone.

| Option | Why, or why not |
|---|---|
| Many meters, and a sample of them | The national load does that. It cannot tell that a frame lacks a key, or that a group is wrong for one wave |
| Few meters, and every key in every wave | Chosen. Small stripes and caches make the readings cold at this size |

So it says nothing about scale. All runs were on four cores that builds and tests shared, with a load average of 50 to 240 on 32 cores.

## The runs
| Code | Run | Compared | Verdict |
|---|---|---|---|
| 6247452c | 500 meters × 100 days on 5 nodes; 28 faults and steps, with an upgrade, a step back, its finish, and 19 disks emptied as `can_lose` allowed | 530,000 values, 216,000 statements, 4.1 million rows | right; bills late |
| 6247452c | 150 × 70, with the upgrade and `--forge` | 15 of 15 forgeries were found | right; bills late |
| 5a8f48d9 | 1,500 × 60 on 7 nodes with shards; 8 faults, 14 disks | 580,000 values, 118,000 statements, 6.7 million rows | right; bills late |
| 6f97eb80 | 500 × 100; 12 faults, 9 disks | 99,000 values, 51,000 statements, 3.6 million rows | right; bills late; one past read refused |
| 6f97eb80 | 150 × 70, with the upgrade. The next release was the program of `tests/upgrade.rs`, so it had no user's kinds. It had no edit or restore | 12,000 values, 17,000 statements, 0.8 million rows | right, and in time |
| 6f97eb80 | `checks/run --case plain`, 25 faults | 64,711 batches, 161,975 frames | right, and in time |
| 6247452c, 6f97eb80 | the contract's conformance checker, all faults | 462,000 and 600,000 values | passed |

## The promises
"Plain" means that `checks/run` judged it, and "keyed" that `checks/run-keyed` did.

| Promise | By | Verdict |
|---|---|---|
| An acknowledged batch survives any minority with their disks, and a restart of all | both | held |
| A batch applies once, whole and in order, and a repeat gets the first receipt | both | held |
| A bad or reused `seq` saves nothing; names that expire; imports count each row once | plain | held |
| Each value is its function of one wave, and a frame has exactly what changed | both | held |
| Waves rise with none left out; reads are fresh; a wave has one time | both | held |
| A named sink goes on after its commit; explanations and replays agree; what is set aside is listed | plain | held |
| A dated result is a function of the facts, through revisions, withdrawals, spans, late prices and back-dated edits | keyed | held |
| Amounts go to the plan and group of their date, and groups add up to the sum of all keys in every wave; `pick` and `top` | keyed | held |
| Each changed period is stated again, with the next revision, its difference and its lines | keyed | held |
| Reads, frames in parts and series are each of one wave | keyed | held |
| Readings that expire stay in the results | keyed, by lowering `retain_days` | held |
| Old readings outlive any number of disks that go when `can_lose` allows, and `pages` may be deleted | keyed | held. In 8 tries, no node still gave the old `can_lose` 0.06 s after a kill |
| No client sees a value that only one copy of a user's kind computed | keyed | held |
| Nodes can be upgraded and taken back under load. `finish` is refused while one is old, and new rules begin in one wave | keyed | held |
| Past waves keep their values, also across an upgrade | both | held |
| A backup has the state of one wave | both | held |
| Withheld waves cost only the signals that depend on the reactor | keyed | **broken after an edit** |
| Plain outputs, and users' kinds, follow within 2 s | both | held, worst 0.73 s |
| Keyed bills follow within 2 s | keyed | **missed, worst 59 s** |
| Some write is acknowledged every 5 s | both | held, worst 2.4 s |

Not checked here: the simulator's determinism, floats, intervals and overlaps, lookups across key spaces, `only`, the refusal of nodes that are too old or too new, and real power cuts.
TLS and tokens were checked only by the case `short`.

## What it found
- **Keyed bills stall while disks go one after another.** The worst waits in six runs with 500 or more meters were 12, 16, 24, 40, 52 and 59 s. Three of those are not in the table: two were first tries of the checker, and one was cut off under load. Twenty quick restarts and pauses cost 23 s once.
  In the run with 1 MB of memory for pages, a read and an edit got no answer for 90 s. Many gaps are the single wave of a repricing. The guess is that a new runner fetches its pages one by one. It is not traced.
- **One copy that differs can get waves withheld,** though all nodes are up. That happened in two of five runs.
- **After an edit, withheld waves are refused for all signals.** `history/withheld.rs` no longer knows what depended on the reactor under the earlier graph.

## Other checks
- Five-node clusters of 0.1.0, 0.2.0 and 0.3.0 were upgraded by the changelog. Values, past waves, receipts, a named sink, an import and backups carried over. For the last two, a correction of yesterday and the mended invoices were exact.
- `checks/real-meters` passed, and so did the 15 scripts about readings, bills and edits that showed wrong values in 0.3.0. Three of those pass by a refusal or an error that names the wiring which works.
- The README's `wavefront` commands gave what it shows, in a fresh clone.
- PostgreSQL and Kafka outputs of 100,000 keys outlived six faults, among them 70 s with no node. PostgreSQL had each of a million statements once. A connector ends if it is *started* while there is no majority,
  with `no node served the request in time`. Under a supervisor that repeats, which may explain the 135 ends in an earlier trial.

## Wrong guesses
- The model first gave a keyed kind's updates the key 0. They have their own key.
- Mending old invoices seemed to miss the `bill`. The manual says that it keeps its value.
- Outages of 47 and 80 s were the checker's own time to damage and delete folders on a busy disk.
