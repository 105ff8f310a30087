# A cheap source earned credit for a costly one

**Found by** a model tester, and by a trial on 150 machines.

**How it showed.** A rating that 500,000 meters read began to change, and all bills came 27 s after their receipts. A tiny edit beside it cost 6 to 12 s, and corrections after history 5.5 s. A burst for a plain kind with no declared cost was late too.

**Cause.** Sources shared their limits, the first limit went by 50 ns for each key, and an edit dropped all that was learnt.

**Fix.** [Each source pays for itself](../each-source-pays-for-itself.md).

**Cost.** The leader reads the head of each keyed run. Corrections, and writes for a user's kind, take a few round trips to reach their full rate.

**Tests.** `apart::a_cheap_source_earns_no_credit_for_a_costly_one`, those of `ingest::inflows` and `dataflow::costs`, and `record/burst_for_an_undeclared_cost_gets_past_admission`.
