# Old copies around a power cut lose acknowledged writes, with `old_images_max = 0` (open)

**Found by** the simulator, in seed 77130027. It was not tried on real processes.

**How it shows.** Of three nodes, n0 and n2 save wave 51 while n1 is cut off, and its batch is acknowledged. n0 restarts on an old copy, and logs `folder_is_old`.
It is rolled back, all lose power, and it gets another old copy. It does not log `folder_is_old` again. While n2 is paused, n0 and n1 elect n0, which goes on from wave 49.
The writers are then told for ever that their batches leave a gap. The simulator reports only that no write is acknowledged.

**Cause.** Not shown. Either n0 escaped its anchors, which that setting says that no node does, so that the simulator was unfair. Or n0 forgot that it was damaged, and should not have.
With the default setting, two restarted nodes of three do not elect without the third.

**Not tried.** No fix, for lack of time.

**Test.** `scenarios/open/77130027.toml`.
