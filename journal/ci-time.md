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

## Where the code comes from
The program then grew to 69.8 MB. All that follows was measured at loads of 100 to 250 on 32 cores, so user times are higher than those above, and compare only with each other.

| Crate | User time, s | Copies of functions | Share of its intermediate code that is not a copy |
|---|---|---|---|
| `graph` | 839 | 194,000 | 7% |
| `core` | 436 | 90,000 | 15% |
| `runtime` | 310 | | |
| `node` | 193 | 39,000 | 18% |
| `sim` | 164 | 37,000 | 17% |
| `workload` | 98 | 26,000 | 16% |
| `parquet` and `arrow-select` | 131 and 96 | | |
| all else, with C | 717 | | |

So `core` is not slow: it has half of `graph`'s code, and takes half the time. It only ends later, since it waits for `graph`'s types.
The counts are from `-Zdump-mono-stats`. Most copies are of the standard library's iterators, B-trees and sorts, and the largest single function has 2% of a crate.

Of 55 MB of machine code, dropping has 5.4, B-trees 5.1, Parquet and Arrow 4.7, and sorts 2.9. Functions that are there twice or more, from different units or crates, waste 7.2.
**A wrong guess** was that a few of our generic functions would explain it. The sorts come from about 300 places. The best single cuts are each about 1% of the program, so none was made:
reflection for the standard migrations of `bill`, one parser of edits for all crates, and a `Graph::judge` that is not generic.

| Release profile | MB | User time, s | The simulator's time, as a ratio |
|---|---|---|---|
| 16 units | 69.8 | 2,984 | 1 |
| `opt-level = "s"`, 4 units, and 1 for dependencies | 51.4 | 2,052 | 1.8 |
| **4 units, 1 for dependencies, and four cold ones for size** (on a later commit) | 63.6 | 2,986 | 1.02, 0.97 |

Optimising for size shares generic code between crates, which keeps it from being inlined. Each large crate has a hot path (`runtime` has the importer), so none can take it.
The cold dependencies gave little: `arrow-select` went from 96 s to 58, and all other changes of time are within the noise. On three nodes, history took 725, 878 and 890 ns, against 662, 1,092 and 818 before.
The price is the wait on many cores, since `graph` now builds on four. A user's crate would build no sooner with this profile, so the tutorial does not give it.

**Both targets are missed.** Even the build that is 1.8 times slower has over 50 MB, and takes two thirds of the time. What is left needs less code: Parquet read without Arrow, and `past` as a crate that is optimised for size. Neither was tried.

## The simulator's tests, and the finds about storage
CI took 40 minutes, of which the simulator's tests had 940 s and the finds 750. No check was dropped or made smaller. Each step was measured by itself, and the whole run was not timed again.

- **The debug build.** `opt-level = 1` also shares generic code, and builds hardly sooner than 3: Parquet took 122 s against 131. So `.ci/optimised.toml` gives 2 to the crates that the simulator runs.
  Four seeds then took 11.7 s with all assertions, against 10.9 in a release build and 23.3 before. That last build was incremental, without inlining between units, so the gain in CI may be less.
- **The upgrades in the simulator** start last, and played their seeds one after another. Side by side, their 271 s of work took 86 s.
- **Not adopted: sharing cores among the finds about storage.** The 82 take 3,900 s and keep 0.37 cores busy each. With three on four cores, about 490 s would become 160, and all gave their expected verdicts like that, once, on a busy machine.
  Commit 4c2e49ea did so, and started the sharing finds while the simulator still ran. It was reverted, since all of them had never run together beside the simulator, and one chance failure fails a whole run. It is the next thing to try.
- **Sharing failed** for the finds that time a change of the graph: two of eight failed. So those must keep their cores.
- **One step costs more.** The install from git is optimised again, as users get it, and reports the size. It has no connectors, so it can share no crate of ours with the release build. That adds about 2,500 s, or 80 s of all cores.

20 minutes is out of reach of any order. The debug build takes 6,900 s, three optimised builds 3,000 each, and the earlier releases about as much as two more. That alone is 11 minutes of 32 cores.

## One library for the finds
Ten folders each had their own code to start nodes, find ports, remove anchors, speak HTTP and end a script. `tests/finds/harness.py` now has that once. Each folder keeps its own `Cluster` on top, since hundreds of scripts use those methods, and their timeouts and retries are part of what a script shows.
One class for all was not tried: it would have changed every script. The two scripts of `restart` start their nodes themselves, as containers and from images.

The longest test of the simulator is one seed, 530000991. The oracle's prices take it seven minutes on one core, so no CI run can end sooner until those are faster.

## The keyed check beside the scripts
CI took 70 minutes: builds until 880 s, the simulator and the tests of real processes until 2,010, `keyed` until 3,118, and then the scripts. No check was dropped or made smaller, and the whole run was not timed again.

- **`keyed` is long by its design.** It goes through 30 faults one after another, most with an outage of 6 s and a repair. In a run of nine, the nodes kept 1.7 cores busy and the checker 0.3, and judging the record was a sixth of the time.
  So it now has eight cores, and the scripts run on the others meanwhile. They share the disk. Those nine faults kept their limits on four cores beside compilers, the closest with 1.99 s against 2.
- **The scripts about storage** run two to a set of cores. All 82 gave their verdicts with six on four cores, beside compilers. So did the 364 that judge only values, with nine.
  Of the other 123, with three, three missed a limit on time, and passed with the cores to themselves. One pool now serves all kinds, so no kind waits for the last script of another.
- **The oracle** no longer takes [seven minutes for one seed](bugs/the-oracle-sought-each-price-anew.md).
- **Not done:** starting the scripts that judge only values beside the simulator. It would save about 100 s, and add load to the tests of real processes.

We expect 50 to 55 minutes. The builds and the simulator are 34 of them, and are bound by the processors.
