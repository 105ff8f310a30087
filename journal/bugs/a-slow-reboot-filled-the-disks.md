# A minority that stayed away filled disks of the documented size

**Found by** a model tester of the fixes.

**How it showed.** Seven of 15 nodes were down. Within 10 s the other disks were full, and writes stopped. They did not go on when the seven returned.

**Cause.** A blob on 8 of 15 nodes outlives a minority only as whole copies. Checkpoints went on renewing old state, now at four times the usual share.

**Fix.** Nodes report their room. While `k` is lower than usual and the disks lack three times the share that follows from it, the leader renews nothing,
and begins no change of the members (`control/room.rs`). Each disk then keeps one usual share free, so that the renewal fits when the others return.
Writes get 429 an eighth of the disk before that, and until the renewal is done.
1.5 times the share is accepted once no node has come or gone for 10 s.

**Failed attempts.** With a limit of twice the share, and a quarter of the disk in reserve, all disks filled at the return. The likely cause is that nodes return
one by one, so the renewal began at a `k` that was still low. The segments of a checkpoint go only when all of its blobs are renewed.
With only the disks guarding the reserve, it failed in 3 of 4 floods: the waves that they had refused were written in whole copies as soon as it was released.
Renewal was at first put off for failing disks too. In the simulator, with tiny disks, 4 of 200 seeds then failed, since only a renewal frees a full disk.
At first 1.5 times was accepted only for an eviction or a drain. A model tester of the fixes showed that on disks of four to six times the usual share, steady writes
then stopped with two of five nodes down, and rebooted nodes never voted again. The guarantee had been narrowed to fit, and is as it was again.

**Tests.** `storage/slow_reboot_of_minority_fills_disks`, also with `EVICT_S=3` and `FLOOD=1`, and beside it `put_off_renewal_stops_writes`, `rebooted_nodes_never_count_again`
and `vouched_nodes_never_count_again`. `FLOOD=strict` shows what is left, and is expected to fail.

**Cost.** On such disks the log only grows meanwhile, and writes stop when it reaches the reserve. Returned nodes become replicas only once enough others are back.
Members that are gone for good are not evicted if the rest lack 1.5 times their new share.

**Left.** What changes meanwhile is still written in whole copies, as no smaller share would survive a minority.
