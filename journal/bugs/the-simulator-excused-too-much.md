# The checks excused too much (partly open)

**Found by** a model's review of 7880328 (K35), and a second reading of the checks.

## Taken out

| Excuse | Now | What it uncovered |
|---|---|---|
| The audit of values ended at the first wave whose time no client had heard, and the run passed | A run that comes to rest fails unless every wave up to its last read is checked. Where no client was told a wave's time or graph, the audit takes it from the leader's log | 4 of 600 seeds had passed with most waves unchecked, one with all 573. Their values are right |
| Any node that was not a member just then might refuse a vouch | Only one whose disk was lost, or that has never been a member | Nothing in seeds 0 to 1,000 |

Refusing a vouch for a lost or new disk is what the manual promises, so that much is no excuse.

## Taken out, and put back

A disk is doubled once the log since the checkpoint takes half of it. Without that, seeds 0 to 1,000 passed, but two regressions failed:

- `replaced-states` has the 4 MB that it speaks of only by the doubling. Its 2 MB are less than the manual asks for.
- `refill-waits-for-a-checkpoint` shows **an open bug**, in 5 of 12 seeds. Faults hold checkpoints up for some seconds, and the leader takes writes until two disks of three are full.
  Then no checkpoint has room. The status names the cause, and writes stop until an operator makes room. No fix was tried.

So the doubling stays, unless a scenario says `fixed_disks`. **Test:** `scenarios/open/log-fills-the-disks.toml`.

## Left

None of these was taken out, so what they hide is not known.

| Where | Excuse | Why it stays |
|---|---|---|
| simulator | After most disks were two fifths full, history is owed only from the leader's own floor on | To say how much must fit, it would need its own model of what a disk holds |
| simulator | A run that loses more than a minority of the disks is audited only up to its first batch without a receipt | Nothing tells whether that batch was saved |
| simulator | `corrupt` ends early if evictions would leave the rotten disks no minority | The scrub reads 1 MB/s, so a node may not know in time |
| simulator | With dated readings, no drawn change adds a source with a short memory to a bill's price | The oracle does not know when a bill is unknown |
| simulator | Wave time may lag for the rest of a run once a quarter of the clocks were wrong while some node was unheard | Only part of that is [unavoidable](wave-time-was-behind-after-a-power-cut.md) |
| simulator | A sink is owed nothing while a reactor that it rests on runs out of time, or while it replays by its own choice. A writer's 5 s are timed for the first writer only | Not tried |
| `checks/` | A wait is dropped if it overlaps one of ten faults, though three of them (`restart-beside-dead`, `flurry`, `hang-reactor`) may leave a majority | Not tried. The first has a limit of its own |
| CI | `.ci/promises` runs with `--safety-only` | It runs a debug build beside the other tests, so a missed limit would say little of the node. `checks/run` has no such flag by default |

**Test.** `.ci/determinism`. Without the leaders' log, seeds 379, 429, 437 and 577 failed the new rule.
