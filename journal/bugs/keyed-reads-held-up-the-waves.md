# Reads of keyed signals held up writes and caused elections

**Found by** model testers of the clients and of bad input.

**How it showed.** Three clients read 20 signals of 200,000 keys each, within all limits. Writes waited 12 to 17 s, with elections. One read of 48 such
signals held up other nodes' readers for 4 s.

**Cause.** There were four.
- The cell encoded all keys in the job that runs its waves.
- They travelled as one message of 70 MB, from both twins, ahead of heartbeats and frames.
- A watch repeats its pull every 250 ms until it is answered, and each repeat made another snapshot. That held for any slow snapshot, keyed or not.
- The hub counted signals, so it took these for narrow, and unpacked and encoded them on threads that other clients share.

**Fix.** The cell only clones its tables, which shares their pages. A background job encodes a *part*, of one signal or 10,000 keys, and the watch pulls
the parts one by one from one twin. A repeated pull only learns that something was sent. The hub makes four such snapshots at a time, and readers who wait
share the next. Large frames are unpacked and encoded aside, by their bytes.

A limit on the keys of a whole read would have been shorter, but refuses what the manual allows.

**Cost.** A round trip for each part, and a low priority for large keyed reads. The wire has a new message.

**Tests.** `large_values_are_sent_once_in_parts_and_arrive_whole_whatever_is_lost` in `dataflow/snapshots.rs`,
`a_snapshot_in_parts_is_of_one_wave_though_keys_change_and_a_node_dies` in `crates/wavefront/tests/readers.rs`, `tests/finds/clients/keyed_reads_stall_outputs.py`
and `tests/finds/input/keyed_read_holds_up_the_waves.py`.
