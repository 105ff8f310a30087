# A steady backlog lost the repeated hour

**Found by** reading the code.

**How it showed.** Up to two hours of a steady meter were only listed if its backlog in local time did not fit one batch.

**Cause.** A guess that its own batch did not confirm was given up.

**Fix.** It is still listed, since its message must be acknowledged, but kept in memory and saved once it is confirmed. It goes as a possible repeat, so that it undoes no correction. A first draft did undo one, since Kafka's batches had no origin, without which nothing is a repeat.

**Tests.** `route::tests::a_steady_backlog_counts_once_wherever_its_batches_end_and_a_skipped_hour_never`.
