# A hang took earlier waves with it

**Found by** the simulator, in seed 976.

**How it showed.** All nodes lost power during a hang in wave 132. Wave 131 then waited for the new time-out and the quarantine, and was over 2 s late.

**Cause.** A runner that replays puts many waves into one job, and a job that hangs gives nothing back.

**Fix.** A wave from before a juror left runs alone, unless the log has its [fingerprint](../recorded-outputs.md) and so shows that it ends. In a directed scenario, 0 to 3 of nine sinks had the wave before the hang in time, and now all do.

**Not built.** One job for every wave of a user's kind would also cover a backlog without a fault, but takes the batching from each busy cell. Taking finished waves out of a running job is unsafe, since only its end tells whether it has misread a value or lost a page.

**Left.** Seed 976 is still late, now with the hung wave itself. Its runners hang again 0.8 s after the power is back, the time-out is 1 s, and the verdict and the second run need over 0.2 s on links of up to 50 ms.
Not waiting for the third runner's time-out would save 0.07 s there. The seed had passed only because the cell got ten time-outs, which the simulator excuses.

**Cost.** One job for each such wave, after a restart or the loss of a juror.

**Test.** `juries::the_waves_before_a_hang_do_not_wait_for_it_after_a_restart`.
