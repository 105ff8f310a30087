# Numbered waves from one log

This choice was made from reading, before there was code. We built and measured none of the alternatives, and what is
said of them is our understanding of their papers and sources.

## The problem
No reactor may combine inputs from before and after one change. That must hold across links whose delays differ by
50 ms, and while nodes die. Each update must also count exactly once, and each value must carry a number that a sink
can resume from. Glitch freedom alone is the easy part: the scheme has to give the same answer twice, after a crash.

## The options
| Scheme | How it orders changes | Why not |
|---|---|---|
| SID-UP | One turn at a time. A node waits for just the inputs that the turn's sources can reach. | Turns do not overlap. Five hops of 50 ms leave room for four a second, before the acknowledgements that end each. |
| DREAM | Its stronger levels lock the nodes that share sources. | In a grid nearly everything meets in a total, so nearly all updates would queue for the same locks. |
| QPROP | No coordinator. Values carry a counter for each source, and a node fires on a set that agrees. | No one number names a state of the graph. The tags grow with the sources upstream, up to 40,000. What fires depends on arrival order, so a second copy need not compute the same. |
| Timely dataflow | Logical times. Workers tell all other workers what is outstanding. | On 150 nodes one such round is 22,350 messages. That generality pays for loops and partly ordered times, and we have neither. |
| Barriers (Flink, RisingWave) | Markers flow through the graph and line up at each fan-in. | Flink's order snapshots, not outputs, which can glitch between them. RisingWave's reads are consistent, at the pace of checkpoints. In both, a barrier falls wherever a source happens to be, so a replay may cut differently, and recovery rolls back the whole job. |
| Bounded waits (Lingua Franca, decentralised) | A node moves on when its clock says that no earlier message can come. | A paused node breaks the bound, and the result is a wrong value where we must have a late one. |

We found no account of the first three surviving the loss of a node with its state.

## The choice
One log fixes what each wave contains and gives it a number. Everything after that is a deterministic function of the
log, as in Calvin. A cell runs wave *w* once it has a frame for *w* from each cell upstream. A cell in which nothing
changed sends an empty frame, so silence never has to be interpreted and no time-out advances a wave.

An empty frame is a barrier, or SID-UP's "unchanged" message, with two differences: many are in flight at once, and
their places are durable. The rest follows from that.
- Two copies of a cell produce the same frames, so a receiver keeps the first. Failover, migration and replay are one mechanism.
- A wave number names a state of the whole graph. It is the sink's resume position, and a checkpoint's consistent cut.
- Under load the leader makes waves longer. Merging happens once, before numbering, where it cannot make copies disagree.
- Acknowledged updates had to be logged anyway, so ordering them adds no second durable write.

## What it costs
- Every link between cells carries a frame for every wave, changed or not. Cutting the graph into few, well-connected cells matters.
- One leader numbers all waves. Its death pauses everything, and it limits the rate of writes until batches are stored elsewhere.
- Unrelated parts of the graph share the numbering, and a cell waits for its slowest input even if that did not change.
- Reactors must be deterministic.
