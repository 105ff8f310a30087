# Disks that the state had outgrown stopped writes without saying so

**Found by** a reading of the journal.

**How it showed.** Writes got 503, "not in touch with a leader and a majority".

**Cause.** No refusal named the disks.

**Fix.** A node that sees no wave saved answers writes with 429 and the cause, if its own disk is full and the last leader knew too few
others to work. Its status says that it waits for room. The cluster goes on by itself once there is some.

**Test.** `tests/finds/storage/state_outgrows_the_disks.py`.

**Left.** Room must come from outside. An edit that drops state needs a wave and a checkpoint, which have none either. The simulator still
doubles a disk of which the log since the last checkpoint takes half.
