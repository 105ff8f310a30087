# A long wave got a sound reactor quarantined

**Found by** two model testers: one with 64 bulk writers on 16 nodes, and one who paused a gateway for 3 s.

**How it showed.** An accumulator that takes 10 to 50 ms for a batch "ran for more than 1000 ms in one wave", and its state had to be dropped.

**Cause.** The time-out was for a wave, and the cluster chooses how many batches a wave has.

**Fix.** A cell counts each wave's batches by route, and remembers the most that it has run in under half of a time-out (`dataflow/cell/surge.rs`). A run gets one time-out for each twice that many, and one for each batch while nothing is known. A replay gets one for each batch.

| Not built | Why |
|---|---|
| A time-out for each batch, always | A hang beside a busy source would take a minute to find |
| A new time-out for each update that the reactor takes | Reactors first add up or collect their updates, and then work |
| Only smaller waves | Needed for the 2 s, but no admission knows the cost of a first burst |

**Cost.** A hang in a wave with far more batches than any before is found that many times later. The simulator does not model that, since its hangs are declared.

**Left.** Readings that were held for `ahead_ms` and fall due together after an outage are no batches of their wave, and still count against one time-out. Such waves are also late, which is a matter of admission.

**Tests.** `many_batches_in_one_wave_use_up_no_time_out` in `unruly_reactors.rs`, and the test in `surge.rs`.
