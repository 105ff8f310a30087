# A batch was saved and got 400

**Found by** a model tester, twice under load.

**How it showed.** The only request for a batch saved it, and was told that its `@until-` name had ended.

**Cause.** Its node sent it again after a failover, and the name was forgotten by then. Only the answers of ingest shards were read with earlier copies in mind. A leader's 429 had the same flaw.

**Fix.** One rule for both: a refusal that denies any effect becomes a 503 if the node has sent the batch before.

**Cost.** Such a writer learns of the refusal with its next try.

**Tests.** `a_batch_that_an_earlier_leader_may_have_saved_is_not_told_that_it_saved_nothing`.
