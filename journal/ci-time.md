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
