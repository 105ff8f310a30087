# A drain on a slow link lost history

**Found by** a model tester.

**How it showed.** A node was replaced over 4 Mbit/s. The drain ended, and a named sink got 410.

**Cause.** Each read of 2 MB timed out. After two such sweeps, the leader took the history for missing and let the leaver go.

**Fix.** A leaver goes without handing over only if every read was answered and no silent member is still expected. After a time-out, a stretch begins again with one wave, and doubles while the answers come in time.

**Cost.** A drain may wait for a silent member that has history which the others lack.

**Test.** `time_outs_let_no_leaver_go`.
