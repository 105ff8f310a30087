# An emptied machine believed an old copy of its folder, with `old_images_max` lowered

**Found by** the simulator, in seed 77130027, and then repeated on real processes.

**How it showed.** Two of three nodes saved a batch. One of them was emptied, anchors and all, started, and was then given an old copy of its folder. It did not log `folder_is_old`.
While the other witness was away, it helped to elect a leader without the batch. With the default setting, that election waits for the third node.
The simulator reported only that no write was acknowledged, since the writers were told that their batches left a gap.

**Cause.** The empty node had written an anchor, and the copy did not match it. But an anchor on disk may lag, so segments that it names are excused if the folder has gone past them.
Those of a node that has only waited hold no wave, so any folder with a higher segment had gone past them.

**Fix.** An anchor that names no cluster excuses nothing in a folder that has a roster. A node's first roster is anchored on disk at once, so its own anchor cannot lag like that.

**What is left.** This fix fell short, and [another](a-folder-of-an-earlier-life-was-believed.md) has replaced it. An emptied machine that gets the copy before it has written any anchor has escaped its anchors, and counts against `old_images_max`.

**Tests.** `operator/emptied_machine_believes_an_old_folder`, and `scenarios/regressions/old-folder-on-an-emptied-machine.toml`. Both fail without the fix.
