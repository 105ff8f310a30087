# After a `register` had changed readers, a late increment was billed twice or never, and a wide `total` stalled the cluster

**Found by** a model tester of the operator's tools. All three came with the fix of corrections after a move. 0.2.0 has none of them.

**How it showed.**
- One edit connected a `register` to bill b, and the next disconnected it from a. A reading from before both was in both bills.
- A `register` moved from a to b, and then c took b's place. A late reading from b's time was in no bill.
- A `total` was added over 200,000 registers, and all writes waited 12 to 18 s.

**Cause.** Each reader decided alone whether a late increment was another's, by whether the register had any former reader when its own list changed. That is neither
the time nor the fact that matters. To find it out, it also went through the whole list of each reader, once for each input.

**Fix.** The register keeps the times at which each reader gained or lost it. With a late increment it passes on a *handover* if a reactor that is still in the graph had it
at that date and has lost it since. Then each reader counts by its list of that time, and otherwise by its present one. Each list is gone through once for a change.

**Cost.** A register's state has an entry for each reader that an edit gave it or took from it.

**Ruled out.** A reader cannot keep those times, since it may be younger than they are. The graph has no times.

**Tests.** `move_in_two_edits_bills_twice.py`, `former_reader_hides_late_increments.py` and `added_total_of_registers_stalls_the_cluster.py` in `tests/finds/changes`, and
`a_late_increment_goes_to_the_readers_of_its_time_or_else_to_the_present_ones`.
