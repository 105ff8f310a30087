# Each new named sink began a segment on every node

**Found by** a model tester of the operator's tools. It came with [the note of what is owed](a-start-on-a-full-disk-cost-a-sink-its-history.md), and was in no release.

**How it showed.** A job that named a sink and dropped it left 60 files after 60 rounds, and 6,303 after 15 minutes. An idle node then took 11% of a core.

**Cause.** A segment began whenever sinks needed more than the leader had last told. After a drop, that is any need.

**Fix.** The need is compared with what the newest summary says, and that rises only when a segment begins for another reason.

**Tests.** `storage/named_sink_jobs_pile_up_segments`, also with `EVENT=poll`, and `a_sink_that_comes_and_goes_begins_one_segment`.

**Cost.** A summary may name an earlier wave than before. A start on a full disk then waits 10 s before it deletes what no sink needs any more.
