# `recover --disk-is-intact` was taken by a node that knew its folder was empty

**Found by** a model tester of the operator's tools.

**How it showed.** After a power cut one node of three was away, one was behind, and one started without its volume. The operator
ran the command on both that ran. They elected a leader, and an acknowledged write was gone, though `--accept-loss` was never given.

**Cause.** `--vouch` leaves damaged nodes out unless the loss is accepted. The word for a single node skipped that test, and the
route dropped `accept_loss` when no `nodes` came with it.

**Fix.** The command carries `accepts_loss`. Without it, a node that knows of damage answers 400 with the ways out.

**Cost.** None.

**Tests.** `the_word_for_one_disk_is_refused_by_a_node_that_knows_it_to_be_empty_or_old` in `crates/wavefront/tests/restarts.rs`, and
`tests/finds/operator/disk_is_intact_takes_an_empty_disk.py`. The simulator's operator never accepts a loss, so a refusal of a sound disk would show as a stall.
