# A second release

## The problem
A differs from B, and C is paused. C may have had B's ballot, released the wave and shown it to its own sinks. Neither A nor B would know, so the leader had to withhold the wave.
A model tester got 410 at all sinks from a pause of 0.3 s. The cause is that a fact, "this wave has left the cell", could be known to one process alone.

## Options
| | |
|---|---|
| Keep C's seat until it returns | It gives sinks the value, but a cut or a power loss looks the same, and the cell then stalls past the 2 s. Any limit on the wait only moves the bug |
| Lift the withholding when C returns | Live sinks have had their 410 by then |
| Jurors confirm each other's agreement before they release | Sound, but one more message in each step |
| **Consumers wait for a second runner's release** | Chosen, and the only one built. They pull from all runners already, so it needs no message |

Now a wave is unseen if all runners but one say that they never released it. The reactor is then an error from that wave, as if all three had differed.
Watches, cells, scans and the mark for replays all count releases. A wave that a checkpoint has passed needs none, since no quarantine reaches it.
It holds from cluster version 5 on, as a node of 0.4.0 takes the first release.

## If the third is lost after the wave has left
A is outvoted, B and C go on, and C dies before the next checkpoint. The voters on the old waves were then A and B, who never agree.
Now A goes to the end of the line as C leaves, so C's successor votes with B. That is safe if B has released every wave that A has voted on:
on those B has the agreed value, and on later ones A is in no pair.

## Results
Seeds of 12 with withheld waves, in `scenarios/juries`:

| | before | now |
|---|---|---|
| `one-errs-beside-a-pause` | 12 | 0 |
| `one-errs-and-one-that-agreed-dies` | 12 | 0 |

The model has both rules, as `second-release` and `released-first`. With `--changes 2 --give-up` it is safe in all 3,868,392 states.

## Costs
A consumer waits for the second of three frames, and not the first. It must reach two of the cell's runners, and `paired_lanes` no longer applies to those cells.
In the simulator, with five nodes and a chain of three compared reactors, three seeds' medians from write to sink were in ms:

| links | before | now |
|---|---|---|
| 0.1 to 0.3 ms | 1.8, 1.6, 1.6 | 1.8, 1.6, 1.6 |
| 1 to 50 ms | 51, 142, 85 | 56, 158, 109 |

## What is left
- The successor needs a free node. On three nodes, or if A has voted past B's last release, the loss of C in the moments before the checkpoint still withholds waves.
  There B is the only sound copy. A could go on only from B's state, which no checkpoint has, and B alone would give out uncompared values.
- A node that has yet to hear that a lone runner has twins still takes the first release.
