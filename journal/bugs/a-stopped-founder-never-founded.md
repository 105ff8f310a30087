# A founder that was stopped in its first write never founded

**Found by** a model tester of the fixes.

**How it showed.** Killed between making its first segment and writing to it, the founder said at its next start that it had lost its data. All nodes waited for ever.
That happened in 3 of 45 foundings that were killed just after `founded`.

**Cause.** Any segment without a record counted as a past, and a node with a past does not found.

**Fix.** A segment that holds no more than one write can have left is no past. An anchor that names a cluster still is, and so are longer unreadable bytes.

**Test.** `a_first_write_that_was_cut_short_is_no_past` in `log/store/tests.rs`, and `operator/stopped_founder_never_founds`. The tester's script aimed a kill at that moment and could miss it,
so this one makes the empty file.

**Left.** By reading: a power cut that leaves the first record's length but zeros for its header still counts as a past. Emptying the founder's folder mends that.
