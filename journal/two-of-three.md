# Two of three

## The problem
A cell with a user's kind released a wave when [its two runners agreed](twins-that-disagree.md). So it waited for the slower in each wave, and for 0.6 to 1 s when one stopped.

A third runner ends that, but "any two that agree" is unsafe. A move makes four runners, and two pairs. A fault does the same with three: A and B agree on x, C has y,
A dies, and its successor computes y too. The old rule had the second hole whenever a move was under way.

## The rules
Let the *jury* be the three processes that the saved log has named for longest. A wave is released when two of its *voters* agree.
All three vote on the waves since a juror last left. On earlier waves only the two most senior do.
A juror that retires leaves with the last wave that it got. Only its leader knows that wave, and the next goes by the log, which names fewer voters.

A voter on a wave stays one for as long as it runs the cell. While the wave's three are there, any two pairs share one. After that every voter must agree.
So a released value stands while one that agreed on it stays. A move takes none away, since its old runner first retires until two others have released all that it got.

**So a released value changes only after faults have taken two runners that voted for it.** That cannot be improved without saving outputs before they are emitted.
A runner counts as lost if it is moved while it is behind, has given up or has overrun its time-out, or if a new leader drops it.

A runner that had no room for a twin goes on alone until each compared cell has a second that is level. Meanwhile the others release only what it has voted for, so there is one value. The model leaves that out.

The proof that a wave is [unseen](quarantines-and-seen-waves.md) needed no change. It rests only on a release taking two processes.

## The model
`crates/model/src/juries.rs` has one wave, two values and four nodes. Ballots are never lost, and a runner may count them by any jury that was ever saved.

| bounds | states, all safe, counted before a retired juror's successor got its early vote |
|---|---|
| `--changes 3` (one loss) | 3,354,860 |
| `--changes 3 --losses 2` | 8,716,902 |
| `--runners 2 --nodes 3 --changes 4 --losses 2` | 5,013,950 |
| `--changes 2 --give-up` | 3,462,249 |

| without | what breaks |
|---|---|
| `three-seats` | a move has two pairs |
| `since`, `seniority` | a newcomer sides with the one that was outvoted |
| `processes` | a dead process's ballot counts for the next on its node |
| `numbers`, `fresh-pulls` | a runner leaves and comes back as the fourth, and one with an old view takes it for a juror |
| `one-ballot` | a runner starts again, and is in two pairs |
| `saved-juries` | a new leader goes back to a jury that was replaced |
| `retirement` | a move and one fault take both that agreed |
| `seconders` | a quarantine reaches back to a released wave |

The model corrected the first design twice. Seats were nodes, and a move only waited for the last change of the jury to settle.
It leaves out checkpoints, edits, and waves that are run again. The simulator has those (`scenarios/juries`).

## Three runners, or two near each other
The simulator: Halvard's storm for 8 s on 30 one-core machines, with 30 µs for a packet and 20 ns for a byte, and all clients at the leader. "Own" is the example `own_halvard`, which has no standard kind.
Each figure is the median of three seeds, as p50 / p99 / longest in ms from write to sink. The busiest node is paused for good after 5 s.

| five sites, round trips of 10 to 100 ms | no fault | paused | the busiest core |
|---|---|---|---|
| standard kinds | 76 / 88 / 115 | 77 / 155 / 190 | 48% |
| own, two runners placed near | 206 / 265 / 315 | 207 / 597 / 668 | 57% |
| own, three runners | 79 / 179 / 215 | 83 / 254 / 269 | 68% |

| each pair of nodes 1 to 50 ms apart | no fault | paused | the busiest core |
|---|---|---|---|
| standard kinds | 149 / 160 / 190 | 150 / 173 / 192 | 44% |
| own, two runners | 386 / 464 / 484 | 381 / 907 / 978 | 54% |
| own, three runners | 291 / 378 / 411 | 293 / 380 / 412 | 61% |

Three win every row, so they are the default. `compared_runners = 2` is the other design. Its near sites had no room for both runners of every cell, and one far runner on a path sets the pace.
With more room its median should be that of three, but the wait for a paused node stays. The worst seed with three runners and delays by pair had a p99 of 617 ms.

On 30 real processes with delays of 1 to 50 ms by pair: a tenth of Halvard for 7 s, a debug build on 4 cores of a busy machine, three alternating runs each, all verified
(`benchmarks/run.py own-kinds,scale=0.1,seconds=7`, and `own-kinds-paused`).

| | p99 without a fault | longest with a paused node |
|---|---|---|
| standard kinds | 97, 125, 109 | 141, 144, 148 |
| own, two runners | 362, 238, 361 | 657, 710, 688 |
| own, three runners | 164, 238, 184 | 232, 207, 345 |

**The target is missed.** It was a p99 of 1.2 times that of standard kinds, and 50 ms more than their wait for a paused node. In the simulator a pause now adds no more than it does to standard kinds. But p99 is 2.0 and 2.4 times theirs there, and 1.7 times on real processes.
In the sites the median is 1.04 times theirs, and in the one run that was traced the tail is the 300 ms after a checkpoint, whose blobs the crowded near nodes write. With delays by pair, each step's ballot crosses a link of its own.

## Ways that were not built
- **Each share names its wave's jury.** That is exact while the three live. Replays after a loss still need the view, so it makes two mechanisms.
- **All runners must agree on earlier waves.** It is simpler than seniority, and waits for the slowest replay.
- **New streams for each jury,** in place of numbered ballots. Each change would cost a round trip, just when a node has failed.
- **Hashes as ballots.** A difference would then take another exchange to name its reactor. Only keyed deltas are hashed.

## What went wrong on the way
- The planted bug, a newcomer that votes on earlier waves, was not found at first. A quarantine follows it within milliseconds and withholds those waves, and the checks
  did not compare what different sinks had seen of withheld waves. Now they do.
- With 80 µs for a packet, jurors on the leader's one core made the median 311 ms in one seed and 100 ms in another. They now avoid the leader where distance crowds the near nodes.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

When runners change, two different pairs could each agree on another value. These rules prevent that.

| Rule | Where |
|---|---|
| The jurors are the three processes that the saved log has named for longest. A fourth has no vote | `control/runners/enrolment.rs` |
| On the waves that a juror got before it left, only the two most senior vote | `protocol/jury.rs` |
| As a juror leaves, one that was outvoted loses its seniority, if the other has released all that it voted on | `control/runners/seeding.rs` |
| A ballot names the jury that its runner knew, and counts with no earlier one. A runner gets shares only once it knows the present one | `control/runners/seeding.rs` |
| A process votes once on a wave, also if its runner starts again. A quarantine frees it only for the signals that it changes | `dataflow/votes.rs` |
| A runner that is moved first *retires*: it gets no further wave, and keeps its seat until two others have released all that it got | `control/runners/retirement.rs` |

## What is left
- After a loss only two vote. [A second release](a-second-release.md) keeps most differences just then from withholding waves.
- A reactor with few possible outputs, such as a bool, always has two copies that agree. Sinks then get that value until the quarantine.
  No rule can mend that and keep what two copies agreed on: two that err alike send the same ballots as two sound ones. See [what no vote can mend](what-no-vote-can-mend.md).
- Placement knows only each zone's distance from the leader. Where delays differ by pair, it would need the jurors' distances from each other.
