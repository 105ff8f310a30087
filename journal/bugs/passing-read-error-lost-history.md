# A read error that passed made the cluster give up intact history

**Found by** a model tester of storage.

**How it showed.** One second of EIO, or a crowd that used up the open files, gave 410 for good.

**Cause.** A failed read became empty bytes. The node answered that it had nothing, and the leader gave the wave up once all had said so.
Reads of blobs did the same. The files ran out since 256 refusals could stay open beside three quarters of the limit.

**Fix.** Errors have kinds. Only a missing file or a bad checksum is damage. After any other error the node does not answer, and the asker
tries again. The scrub tries the segment too. If the device fails it for 10 s it is refilled from the others, and after 10 minutes the node
answers that it lacks it. Refusals take at most a sixteenth of the open files.

**Test.** `errors_that_pass_cost_no_history` and `what_the_device_never_reads_again_…` in `log/store/tests.rs`, the simulator's
`disk-error`, and `tests/finds/storage/passing_read_error_loses_history.py`.

**Cost.** Where a bad sector holds the last copy, sinks get 503 for 10 minutes before they get 410.
