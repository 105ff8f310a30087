# Twins that disagree

## The problem
Every consumer kept the first copy of each frame, from either runner. With a reactor that is not deterministic, two readers got two
copies' values, and a diamond that must be 0 was not in 283 of 285 waves. Nothing noticed until the next checkpoint, 9 s later.

## What was built
**Waiting.** A runner sends each wave's outputs to its twin, and releases the wave once the twin's are the same. It uses the stream that
frames use, so losses and broken links need nothing new. This is the commit "Never change a wave that a client may have seen".

**Hashes.** Nobody waits. Each frame carries, for every compared cell upstream, that cell's running hash before and after the wave.
A cell or a sink's node stops when its frames rest on different hashes. Twins still compare afterwards, to name the reactor. This is the commit
"Try frames that carry the hashes that they rest on". It leaves snapshots unchecked and was never swept.

Both apply only to cells that hold a user's kind. Halvard has none, so it was measured with `compare_standard_kinds`, which is the worst case:
every stage is compared.

## The numbers
The simulator: Halvard's storm, 30 nodes in five sites with round trips of 10 to 100 ms, 8 s. The median of three seeds, which differed by 15 ms at most.
Milliseconds from write to sink, as p50 / p99 / longest.

| | not compared | waiting | hashes |
|---|---|---|---|
| no fault | 127 / 134 / 135 | 210 / 230 / 302 | 127 / 134 / 135 |
| the busiest node is killed | 127 / 134 / 135 | 210 / 337 / 382 | 127 / 134 / 135 |
| it is paused for good | 127 / 134 / 135 | 211 / 630 / 674 | 127 / 134 / 135 |
| the leader loses power | 127 / 601 / 654 | 231 / 693 / 771 | 127 / 593 / 655 |
| the busiest sender, with no fault: packets a wave | 32 | 33 | 33 |
| bytes an update | 66.7 | 66.9 | 66.9 |

`wavefront bench`, 9 processes on loopback, one run each. Other work kept the 32 cores at a load of about 50, and the build had no
link-time optimisation, so differences under some 50 ms mean nothing.

| | not compared | waiting | hashes |
|---|---|---|---|
| no fault | 26 / 53 / 68 | 13 / 30 / 39 | 4 / 13 / 26 |
| links of 1 to 50 ms | 130 / 148 / 160 | 346 / 368 / 376 | 171 / 183 / 192 |
| the busiest is killed: the longest wait | 52 | 176 | 57 |
| it is stopped | 42 | 402 | 36 |

A reactor that adds its process's id, on five real nodes:

| | before | waiting | hashes |
|---|---|---|---|
| named after | 9 s | 37 ms | 29 ms |
| waves in which a sink saw its value | 285 | 0 | 1 |
| waves that then had to be withheld | | 0 | 2 |

With links of 1 to 50 ms, it was named 22 to 81 ms after the first runner saw the difference (eight seeds).

## The choice
Waiting, although it is slower in every row. With hashes each sink is consistent in itself, but it has acted on a value that the cluster cannot
compute again, and two sinks may have been given different ones. So every disagreement ends in `history_gone` for whoever depends on the
reactor. With waiting, no such value leaves, and no sink misses a wave. It also lets one runner's word prove that a wave was never seen, which
[quarantines](quarantines-and-seen-waves.md) need when the other is gone.

The steady cost is distance. Placement puts the second runner of each cell far from the leader, which was free while the first copy won.
Putting compared twins in neighbouring zones should win back much of it. [Two of three](two-of-three.md) has since tried that, and replaced the pair.

## Ways that were not built
- **Each consumer waits for both copies.** No further message, but every snapshot, state and link needs the rule, and a broken link between any
  consumer and either twin holds the wave up.
- **Only the sink waits for two equal copies.** Both runners of one reader may take the first twin's value, and both of another the second's.
  The sink then sees two agreeing pairs, and a mix.

## Replays
Twins can agree by chance, or on a file, and a later replay need not. Checkpoints already held a running hash of each reactor's outputs. So replayed frames
that depend on a user's kind now wait until the next checkpoint's hash is reached, and are refused if it differs. A runner that starts again
for a quarantine compares with what its own process had released. What remains needs outputs in the log before they are emitted, which is a second save for every wave.

Large cells still compare no states. A difference that is hidden in the state is caught in the wave in which it first shows.

## States that differ with no suspect
The leader compared twins' hashes at each checkpoint, but acted only if the two roots named a reactor. A large state's root lists only users' reactors, so a fault in
a standard kind or a source left no trace. Now unequal hashes are the event `states_differ`, whatever the roots say, and that fails a simulation unless its graph has the reactor that is meant to differ.
None of seeds 0 to 999 had it under the rules of 0.3.0. A planted difference in large roots is found by seed 17.

Listing a digest of every changed signal in the root would name the signal, at four bytes each in every checkpoint. A quarantine would then drop a standard kind's state for a fault that may be one machine's, so it is only reported.
