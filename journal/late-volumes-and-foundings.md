# Late volumes, foundings and containers, without an operator

## The problem
Four restarts needed an operator, though nothing was lost. In each, a fact had been thrown away or was never recorded.

| case | what was missing |
|---|---|
| most volumes are mounted late | the empty run wrote over the anchor that could have judged the folder |
| most machines lose power in the second of the founding | nothing told a founder's empty folder from an emptied one |
| containers share `/dev/shm` | the anchor in memory was named by a path, and swept by who could see that path |
| a leftover `--found` begins a second cluster | its anchor judged the first cluster's folder, and marked it for good |

## The rules
**A run that only waits keeps the anchors that it found.** It has no sound folder, and no roster that it has synced counts it. Its promises are in the inequality's
*doubt*, and its syncs count for nothing, so it may be forgotten whole. When its anchor convicts a folder, the kept ones judge instead. The folder is then at best
unverified, never verified. Once the run counts, they are dropped.

An anchor in memory that has only waited also yields to an anchor on disk of another run, which has come with the volume. That is the state after a reboot, to the byte.

**A founder invites first.** A majority syncs the cluster's id and first wave into its anchors before the founder syncs the roster. An invited node that missed the roster is
unverified and not damaged, until some answer shows a later checkpoint. Those that missed the invitation too are a minority.

**An anchor judges only its own cluster's folders.** Otherwise the node halts and marks nothing. Which cluster should go on cannot be worked out: a volume from
before a restore looks the same as one that a stray founding has passed over, and both clusters may have acknowledged writes.

**The anchor in memory is named by the cluster, the address and the path.** It is swept only after a day without a write.

## The model
`crates/model` has the fate `late-volume`, and `--founding`. With both rules it is safe. If a run that has counted may be forgotten too, or any empty folder is believed, it finds a lost block.

We expected to need the empty run's promise in the anchor, at a sync for each. The model forgets it, and with two elections and `old_images_max = 0` nothing is lost.

## Options that lost
| option | why not |
|---|---|
| Acknowledge nothing until all founders have synced the roster | One founder that dies after its hello would stop the cluster, which goes on today. Every later leader would need the same barrier |
| An id of each founder's folder in the roster | It needs no round trip, but changes the stored roster, and another roster to make it lapse |
| Verify a rebooted node that had only waited | An image from that time would then vote with an empty disk |
| Name the anchor in memory by a token in the one on disk | A volume that goes back with its anchor would escape the one in memory |
| Keep only the later of the two anchors | After a volume has gone back, the one on disk is written last and knows least |

## What it costs
- A founding takes one more round trip and sync.
- A copy from the last three seconds before a power cut escapes its anchor on disk. An empty run in between used to catch it by accident, and no longer does. The same holds for a
  volume's old image on a machine whose anchors were lost. Both were within [the assumption about disks](../docs/guarantees.md#the-assumption-about-disks) already.

## What is left
- New machines that have run empty cannot tell a latest folder from an old copy. [The two are the same bytes](bugs/intact-folders-were-called-old-after-an-empty-run.md).
- A write that 0.2.0 tore can equal a real record.
