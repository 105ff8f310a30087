# The series of a level

## The problem
`series` refused every level, so yesterday's load of a feeder could not be plotted. `read --at` gives what the cluster knew then, without late readings.
A row is now what the present graph would have shown, had every reading arrived when it was due. The target was 100 ms for a day of a feeder with 100 meters.

## How a row is made
| option | why it lost, or won |
|---|---|
| an evaluator of its own, by columns | It would be the fastest by far, but a further copy of twelve kinds' arithmetic and errors. Not built |
| the real graph in a new engine, fed each reading | It keeps every reading again, sets old ones aside by `retain_days`, and runs the dated wiring of past edits. Not built |
| **a scratch graph of only the upstream, fed what stands at each step** | The kinds are the real ones. A key costs one write for each step in which it changes, however dense its readings are |

A source has up to two stand-ins there. One gets its values undated, so that nothing is kept. The other gets each meter's value dated when that was last heard of, for `fresh_sum` and `stale_count`.
With one, the start that orders two intervals and the end from which they age would have had to be the same time.

**Updates that are not kept** cannot be written as errors: `count_known` would count them, and a mapping in error would quietly mean "no group". So a pass of its own follows such keys through lookups and groups.
One meter's update without a time thus spoils only its own feeder. A keyed source does not know when a key's first such update came, so all times before its last one are errors.

**Only the keys that matter are fed.** For one feeder, those are the meters that its mapping names from the first step on. The replay runs only sources.

## Numbers
Three nodes on four shared cores of a busy machine, floats at quarter hours, 96 steps, over HTTP. Each is the median of nine requests after a checkpoint, with the range, and every answer's rows for the first feeder were checked.

| meters in the graph | one feeder, through `fresh_sum` | one feeder, of the source |
|---|---|---|
| 100, one day | 54 ms (43 to 90) | 14 ms (12 to 15) |
| 100, 30 days | 43 ms (31 to 55) | 15 ms (14 to 19) |
| 46,000, two days | **263 ms** (213 to 392) | **256 ms** (200 to 414) |

So the target is met in a small graph, and missed in one of SimBench's size. There a `pick`, which needs the same cells but no mapping, took 124 ms. So half is the replay's loading of all parts, and half the search of the mapping for members.
Right after the load, with the log still to replay, three requests took 0.4 to 2.1 s. A scan that has the live cells send only the members' readings would spare both, and is the next step.

All 460 feeders of those 46,000 meters took 19 s of the source and 50 s through `fresh_sum`, in one run each. That is 4 and 11 µs for a key and step, so the limit of 50 million takes minutes.

## A wrong guess
At first each stretch of steps had a new scratch engine, and the answer came in one piece. That request for all feeders never ended: a node gives up after 30 s, and the Rust client asks another node after 3 s.
The node now answers each stretch of 250,000 with an empty page, and waits to be asked for more, as a scan does. One engine serves all stretches. Those two changes were not timed apart.

## Checks
A property test compares every row with a second engine to which each reading comes when it is due. The oracle works the rows out from scratch, without an engine.
With intervals due at their starts planted in the oracle, six seeds of the drawn graphs passed, since their levels are mostly lookups of prices. A graph written for levels failed in three of three, and is now a test.
