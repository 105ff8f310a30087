# The time that CI takes

## The problem
`.ci/run` took 18 minutes on 32 cores, with its dependencies already built, and browser and connector tests were about to join it. Its log showed where the time went:

| Part | Seconds | Cores in use |
|---|---|---|
| clippy, twice | 37, or 158 from nothing | some |
| the tests' build | 95, or 227 from nothing | most |
| Rust's test programs, one after another | about 330, of which 130 were two of the simulator's | mostly under 5 |
| the Python client's tests, and the page's | 93 | 1 or 2 |
| the rest, not timed apart: the debug program built again, a release build, 1,000 seeds on 8 threads and then on 5, the promise checker | about 500 | 8 at most, but for the builds |

So the machine mostly stood idle. We had suspected the simulator's low optimisation, but both sweeps together are 740 s of processor time, which is half a minute on all cores.

## What changed
No check was dropped or made smaller.
- One debug build serves every step. `cargo run --bin` chose other features than `cargo test`, and built the chain again.
- The builds, the lints and the installs start together, and the tests start once their build is there.
- Tests that run in simulated time run four programs at once, at a low priority. Those of real processes still run one program at a time.
- The sweeps use all cores, still on different numbers of threads.
- Under 16 cores all steps take turns, as before.

cargo-nextest would have run every test side by side, the real clusters too, and five of our test programs have a `main` of their own. `cargo test -p` for each lane would have chosen other features again.

## The one measurement
From a fresh clone, while others held the load at 142 on average. It tells the cost of each step, but not the time on a quiet machine.

| Step | User time, s | Ended at, s |
|---|---|---|
| the debug build | 1,365 | 281 |
| the release build | 824 | 899 |
| lints | 438 | 908 |
| the Kafka broker, once for each machine | 481 | 1,342 |
| Rust's tests | 1,155 | 849 |
| determinism | 737 | 990 |
| all Python tests | about 100 | 1,457 |

That is 5,100 s, or under 3 minutes of 32 cores and 43 of two. The longest chain is the debug build and then the tests of real processes, which took 281 s and about 190 s even then. So we expect about 8 minutes.

Two mistakes showed. At `nice 19` the others' work starved the background steps, and the broker's build most of all, so they now run at 10 and that one at 0. And `cargo test` does not build the
promise checker's program, so that step failed until the build named it.

## With the finds: 27 minutes
The scripts of `tests/finds` ran last, eight at a time, each on four cores of its own. Again no check was dropped or made smaller.
- The runtime's tests link 8 programs, not 40, and the simulator's one, not 13. At most eight tests of real processes run at once. Before, a program's tests all did, which were up to 49.
- Release builds have no debug information, and the three earlier releases are built beside the first steps, not after the last.
- The scripts about storage, which are the longest, start first. Those that judge only values run three to each set of cores.

**A wrong guess:** that those were most of the time. They are 279 of 437 cases, but a sample of 32 took 3 s each, so sharing saves about a minute. Five of the other 158 took 6 to 48 s,
and the sample as a whole kept 1.3 of its 4 cores busy. They have faults, loads or limits on time, and keep their cores. They are what is left to shorten. The whole run was not timed again.

## The program's size
With the default features, installed from a checkout, on a busy machine:

| release profile | MB | minutes to build |
|---|---|---|
| line tables, thin LTO (0.3.0) | 268 | |
| stripped, thin LTO | 48.6 | 6 |
| stripped, fat LTO | 40.7 | 12 |

Thin left no room to grow under 50 MB, so at first users got fat. Keys, invoices and Parquet then added a third:

| release profile, stripped | MB | linking |
|---|---|---|
| thin LTO | 63.8 | 24 minutes of processor time, on all cores |
| the same, and the linker folds equal functions | 61.7 | the same |
| fat LTO | 53.9 | about 15 minutes, on one core |

None meets the target, and fat makes every user wait a quarter of an hour for 10 MB. So users get thin, which is also what CI tests and the benchmarks time. `.ci/install` still fails for the size, as its last step.
**A wrong guess** was that Parquet had done it: that has 1.5 MB of code. Most is generic code, once for each of 111 standard kinds and their state's types: B-trees have 4.8 MB, sorting 2.5,
and the means by which any state is probed, compared and saved about 7. Standard kinds need few of those means, so that is where to cut. It would shorten every build too.

A package carries no profile, so a program installed from one keeps its symbols and has no LTO.

## A failure without a name
One run failed a single script of `tests/finds`, and the service kept only the end of the output, which did not name it. Each runner now repeats its failures last.
The same commit then failed only `record/far_links_slow_the_refill`, with 63 s against 60, on a machine whose load was 100. The three scripts that had last failed now and then passed 12 times of 12.

That run took 1,550 s: the build until 228 s, Rust's tests until 856 s, and then the finds. The simulator's 186 regressions had run one after another, on four threads, and each planted bug
had been sought on all cores, though most show within a few seeds. Both now run side by side. All steps together take 23,000 s of processor time, which is 12 minutes of 32 cores, so 15 minutes needs less work and not only a better order.

## A slow sync
The next run failed one test of a hand-over, through [a race](a-change-of-the-leader.md#a-rival-for-the-heir) that needs a sync of over 20 ms. The tests of real processes had run beside five compilers,
just after the debug build had written 17 GB. Now that build has no line tables, real nodes start only once the compilers are done and the disk is flushed, and clockless tests run in the scheduler's idle class.
No test was changed.

## Less generic code, and no LTO
Reflection of states is now compiled only for users' kinds. Then four profiles were built side by side on 32 cores, with the default features.
0.5.0 was built alone, so it had less competition for the cores' halves, and its user time is somewhat too low beside the others.
The last two columns are three alternating runs of `benchmarks/run.py national,meters=40000`.

| | user time, s | wall, s | MB | history, ns | a correction, µs |
|---|---|---|---|---|---|
| 0.5.0, thin LTO | 2,362 | 180 | 72.3 | 539, 577, 580 | 87, 79, 77 |
| less reflection, thin LTO | 2,343 | 293 | 63.4 | 586, 530, 576 | 85, 72, 79 |
| **no LTO** (`release`) | 2,286 | 260 | 63.5 | 574, 520, 580 | 83, 76, 79 |
| no LTO, 4 units, `opt-level = 2` | 2,024 | 331 | 59.0 | 594, 583, 496 | 88, 79, 83 |
| **no LTO, 1 unit** (`dist`) | 1,959 | 674 | 54.5 | 569, 543, 543 | 81, 70, 75 |

So thin LTO gained neither size nor speed on this load. The storm was not compared.

**A wrong guess** was that its 24 minutes would be saved: it only moves the making of code from the crates to the link. Dropping it pays with each further program, which now only links. CI has four.

**The targets are missed:** 50 MB, and half the time. Of 52 MB of code, dropping takes 4.9, B-trees 5.1, collecting into vectors 2.0 and sorting 2.8. Those are the copies to cut next.
`core` takes longer to build than `graph`, though its library has half the size. Nobody has looked at why.
