# A refill rested on the segment that it replaced

**Found by** the simulator, in seed 750. After one spell of rot, a node had three repaired copies of the same waves.

**Cause.** A batch's blob may be named for hundreds of waves, so the inventory still knew the segment of its first fragment. A repaired block was tied to that segment, though it had brought the blob along.
A read found the rot, and the waves were refilled. Then the scrub gave up the rotten segment, and the refill with it. A restart judged the segment anew, and did the same to the second refill.

**Fix.** A repaired block gets no tie for a blob in its own record, unless it counts with the narrower code of an earlier fragment.

**Still open.** That last case, as where a node had the blob whole, can still store waves again. So can ties that are already in a summary.

**Cost.** A map of each record's blobs. No format changes.

**Test.** `refill-tied-to-a-rotten-segment.toml`.
