# Rot was looked for only at a start

**Found by** a reading of the journal.

**How it showed.** It was known from the design: rot could spread past a minority on nodes that ran for long.

**Cause.** The scrub read only what the start had skipped. A blob that failed its checksum in a fetch marked no gap.

**Fix.** The scrub goes round all segments for as long as the node runs, and drops what it has read from the page cache. A segment goes
first if any read of it has met trouble.

**Test.** `damage_becomes_a_gap_while_the_node_runs` in `log/store/tests.rs`.

**Cost.** Each node reads up to 1 MB a second, so a round of 6 GiB takes under two hours.
