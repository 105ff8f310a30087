# `export --after` took Unix milliseconds for a wave

**Found by** a model tester.

**How it showed.** The export was refused for a wave that had not come.

**Cause.** A plain number was always a wave.

**Fix.** A number that is a time from 2000 to 2200 is one. At 1,000 waves a second, waves reach those after 30 years.

**Cost.** None.

**Tests.** `crates/node/src/past.rs`, and `operator/export_takes_unix_ms_for_a_wave`.
