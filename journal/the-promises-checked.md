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

## Again for lent writers, open days and formulas

The keyed check was adapted to the plain program, so without users' kinds, and that copy is not kept. It had 60 meters and 20 days, of which the last 11 came at the meters' tips during the faults.
It gained a `formula` as a price, a keyed `model`, a `digest`, two gRPC writers with 64 batches in flight, and two that send a batch three times at once and reuse and skip `seq`.
With `spare_shards=2 lane_bytes_per_s=3000 fixed_loan_ms=300`, five nodes lend and recall several writers a second. The loans were counted in the nodes' logs. All ran on four shared cores.

| Code | Run | Loans | Compared | Verdict |
|---|---|---|---|---|
| 1743a7b4 | 15 faults: kills, pauses, cuts, old and empty disks, a drain, restarts of all | 1,576 | 67,586 batches, 220,000 values, 50,000 statements | right, and in time |
| 1743a7b4 | loans by traffic, until 100 more names had all writers hashed; 7 faults | 24 | 24,407 batches; 13 of 13 forgeries were found | right, and in time |
| 0.5.0 to 1743a7b4 | 5 nodes with `ingest_shards=2`, a step back, and faults before and after the finish | | 41,787 batches, 35,000 statements | right. One sink was 5.7 s late, as it allowed a paused node 10 s |
| 0.5.0 to 1743a7b4 | 16 nodes, whose hashed shards stand by after the finish; then 6 faults | 382 | 18,707 batches, 32,000 statements | right, and in time |
| 42c924ff | 12 faults, as in the first | 885 | 33,184 batches, 124,000 values, 35,000 statements | right, and in time |
| 0.5.0 to 42c924ff | 16 nodes, with a step back, and 4 faults after the finish | 355 | 29,088 batches, 35,000 statements | right, and in time |
| both | the contract's conformance checker with all faults, and its metering check with faults | some in each | 360,000 and 415,000 values; 2,000 and 1,000 meters | passed. While history loaded on 1743a7b4, bills took up to 5.4 s and alarms 2.9 s |
| 42c924ff | floats, intervals, events, odd times, gaps and withdrawals, sent to 0.5.0 too; 7 kills of all nodes | | 52,000 readings, against 0.5.0 and a dictionary | equal |
| 1743a7b4 | 400 drawn formulas, a price with late inputs and back-dated edits, and the manual's model through errors and a kill of all | | 72,000 results, against Python and pandas | equal |

| Promise | Verdict |
|---|---|
| A batch counts once, whole and in order, whoever owns its writer, and a repeat gets the first receipt | held |
| A reused or skipped `seq` is refused during a hand-over | held |
| Frames are of one wave and rise with none left out, reads are fresh, and bills, groups and invoices follow the facts | held |
| An upgrade keeps values, past waves and receipts, and can go back until its finish | held |
| A formula prices each amount for its time, and a model steps by wave time, once, through failovers | held |
| A bad expression or param is refused with its cause | held, in 57 tries of odd input on a build shortly before |

Not checked: `connect webhook`, invoices by slots and all else after 42c924ff, the live path and the warm heir (they need 64 nodes), users' kinds, named sinks, the Rust client, TLS, and expiry.
No counter tells whether a run went by slots, so only the shape of the load suggests that.

- **The checker waited for a repair that is no longer made.** On 16 nodes, a restarted node's `missing_history` stays while the others cover it. Above nine nodes the checker now waits for all replicas and a whole `can_lose`, which let a stalled repair pass. It now also waits until no wave is lacked by so many nodes that the rule of repair calls it thin. Waiting for no gap at all failed in both runs on 15 nodes.
- **A keyed price over a source with an `initial` has no value for a key that was never written.** `linear` does the same, and the bill shows an error. The manual of formulas now says so.
- A wrong guess: a restored model seemed wrong, but it had gone on stepping.

### The changed checks, read by a second reader
| Change | As strict? |
|---|---|
| de59b277: rots are counted for each block, and slow nodes by name | yes, and stricter |
| de59b277: one scenario of a slow link became three | no. The former one is an open scenario, and none that must pass wipes a node beside a large state |
| 8dbc739a, 748d3134, 5f2497c8 | yes, but the oracle takes from the witness which of a dial's readings have expired |
| 09a9a83a and ad83a9ae dropped a sweep and seed 156 | no. e6bfe4cd has put them back, without seed 20, and allows null counts for longer |
| 338a3c70 excused an interval that overlaps any old one, even one that never counted. It also allows more refusals under set-back clocks | no |
| cfdf6368 let the simulator give up a change on the words of its refusal | no |
