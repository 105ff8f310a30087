# An emptied machine that had heard a leader believed an old copy of its folder

**Found by** a model tester of the fixes. It is the gap that [the first fix](old-copies-around-a-power-cut-lose-writes.md) left.

**How it showed.** With `old_images_max = 0`, one of two nodes that had saved a batch was emptied, anchors and all. It heard the leader, rebooted on an old copy, and helped to elect a leader without the batch. 7 of 8 runs lost it.

**Cause.** An anchor on disk lags, so the segments that it names were excused if the folder had higher ones. That holds only within one *life* of a machine.
One that is emptied or goes back to an image numbers its segments anew, and a folder of its earlier life may have higher ones. The first fix closed only the anchor that names no cluster.

**Fix.** A folder must first show that it is of no earlier life. The anchor notes what that takes.

| The anchor's run | The folder must have |
|---|---|
| counts in its roster | that roster or a later one, which cannot be older than the run. So a folder that has been on another machine is still believed |
| does not count yet | the newest segment that the anchor names, and its roster. Such a run anchors each new segment on disk, so that cannot lag |
| is damaged too | that segment, and the mark of damage or a roster that counts this very run |

The anchor on disk also lagged for ever on a node that had nothing more to append, as without a leader. It now catches up within 3 s.

**Wrong guesses.** We first put a hash of the folder's secret into the anchor. But a machine on an old image keeps the secret, and so does one on a convicted copy. The table test showed that with files that are copied into a folder.

**What is left.** A machine that gets a copy before it has written any anchor has escaped its anchors. So has one on an old image, until it votes again. Both count against `old_images_max`.
An anchor that 0.2.0 wrote does not say whether its run counted, so it is met by either its newest segment or its roster.

**Cost.** A node that does not count yet syncs its anchor once more for each segment. An anchor is three bytes longer.

**Tests.** `log::store::tests::lives` plays each two further runs of a member, with six faults before and five depths of progress, and tries every folder that the machine ever had, alone and copied over the present one.
`operator/emptied_machine_that_heard_a_leader_believes_an_old_folder` shows it on real processes. Both fail without the fix.
The simulator never reached the case: it dated copies by a count that began again when the anchors were lost, and so left them out as unfair. The count now goes on, and `scenarios/regressions/old-folder-after-a-leader-was-heard.toml` plays the story. Without the fix 26 of its first 32 seeds fail.
