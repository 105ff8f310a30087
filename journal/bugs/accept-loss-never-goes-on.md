# `--accept-loss` never goes on if state is in blobs (open)

**Found by** a model tester of the operator's tools.

**How it shows.** With four of five folders emptied and 5,000 keys, a leader is elected and gives no output. Writes get 429.

**Cause.** By reading: too few fragments of the checkpoint's blobs are left, and nothing gives them up or tells the operator to restore.

**Not tried.** A restore from a backup is the way out.

**Test.** `operator/accept_loss_never_goes_on`.
