# Sinks that waited for a future wave leaked memory on the runners

**Found by** a model tester of the core under faults.

**How it showed.** Sinks that resumed after a wave of another cluster got 503 and tried again. Each try left 80 KB on the runners, and work in every wave.

**Cause.** A runner learns that a watch has ended from the answer to its next frame. A watch that is ahead gets none.

**Fix.** A runner that has sent a watch nothing for 3 s tells it its position, which a watch that has ended answers with a stop. That also covers a stop
that was lost. Forgetting such a watch after a while was weighed and dropped: in a large cluster a live one does not ask again, and would lose its second runner.

**Cost.** One small message every 3 s to a watch that waits.

**Tests.** `a_watch_that_waits_for_a_far_wave_is_asked_whether_it_is_still_there` in `dataflow/outlet.rs`, and `tests/finds/record/future_sinks_leak_memory.py`.
