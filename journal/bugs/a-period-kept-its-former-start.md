# A period was stated with the start of the former calendar

**Found by** the property test of facts.

**How it showed.** An hourly `close` was given quarter hours for the past. It then stated the whole hour as 0 under the end of its last quarter, beside the statement of its first quarter.

**Cause.** A period is known by its end, and took its start from the amounts that were booked in it. One that only lost amounts kept the start of the old calendar.

**Fix.** At a change of the calendar, every period that changes and keeps its end takes its new start. Closes by key share that code.

**The oracle was wrong in three neighbouring cases.**

- At a change of the calendar it began to demand statements of 0 from the clocks on. With the clocks set back, that was before the first wave, where the manual promises none.
  It now goes on from the first period that is yet to close, and so also demands those that were due before the edit.
- In a quotient it put an undated amount behind the whole of a span around it. By the contract, that amount adds to the totals before its time, so the span is cut there.
- An undated amount that waited for a good price met edits by their dates, and not by wave time.

**Tests.** The seeds in `crates/workload/tests/facts/seeds.rs`.
