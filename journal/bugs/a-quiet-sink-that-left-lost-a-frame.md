# A quiet sink that had left lost a frame, with no refusal of writes

**Found by** a model tester of the fixes.

**How it showed.** A sink of a quiet alarm disconnected while its history filled the disks. The alarm changed, writes went on, and the sink got 410.

**Cause.** A connected sink that is owed nothing stops no writes. The leader went on believing that after the sink had gone.

**Fix.** A node tells of a quiet sink twice a second, and the leader believes it for a second.

**Test.** `storage/quiet_sink_that_left_loses_a_frame`.
