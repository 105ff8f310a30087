# Two kinds of MQTT repeats were not known, and undid a correction

**Found by** a model tester of the connectors. In both, a reading of 9000 was corrected to 90 by hand, and became 9000 again.

**1. A retained message.** A widened topic or a new session brings it under a new packet number. Its retain flag shows that it is a stored copy, so it is now [marked like a known packet without DUP](mqtt-guessed-at-repeats.md).
It brings back no replaced value, and a mended `[[in]]` may still read it anew. If it is the only delivery of a device's correction back to an earlier value, it is listed as `corrected`.

**2. The connector was killed** after its batch was saved, and before it had written the packets' hashes. Now it first writes the batch's `seq` and hashes to a file of their own.
The next process keeps them if that `seq` was taken before it took over.

**Not taken.** Simply writing the hashes first. A correction that was never saved would then come again with DUP, and be kept out.

**Cost.** One more small file, which is written for each batch and not synced. So a power cut in that moment leaves 2 as it was.

**Tests.** `the_batch_under_way_has_come_only_if_it_was_saved`, and in `tests/finds/connectors`: `mqtt_retained_reading_undoes_a_correction.py` and `mqtt_killed_connectors_repeat_undoes_a_correction.py`.

**Expected to fail.** The second script with `--power-cut`, which empties that file: 9,001 for 91. A sync of the file would mend it, and was not tried.

**Later.** What was left open here was closed by [the rule for repeats](../mqtt-repeats.md).
