# A node that started on a full disk deleted a named sink's history at once

**Found by** a model, in reading the code.

**How it showed.** Three nodes started on disks that another program had filled, and got the room back after 2 s. The sink's wave got 410 in 3 of 3 runs. Running nodes wait for 10 s.

**Cause.** A node that cannot write its promise elects no leader, and so never hears what is owed. It then took nothing to be.

**Fix.** Each segment's summary ends with the wave after which named sinks need the log. If they come to need more than it says, as with a sink's first commit, the next record begins a segment.
A node that starts on a full disk deletes up to that wave at once, and the rest after 10 s.

**Tests.** `storage/start_on_full_disk_costs_a_named_sink`, and `a_node_that_starts_on_a_full_disk_keeps_what_is_owed_until_that_lasts`.

**Cost.** Up to 11 bytes in a segment of format 3. Such a start takes 10 s longer if all history is owed.

**Since then.** [Nothing owed is deleted](../owed-history.md) any more. A start draws on its reserve, and the summary names no such wave.
