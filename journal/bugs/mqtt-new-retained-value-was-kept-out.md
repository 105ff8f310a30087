# A new retained value was kept out after many corrections

**Found by** a model tester of the connectors. [An earlier fix](mqtt-unmarked-repeats-undid-a-correction.md) caused it.

**How it showed.** A meter revised one reading 20 times. Its last value, 500, came only as the retained message of a new session. 20 stayed, and 500 was listed as `corrected`.

**Cause.** A retained message was marked like a file's row. To a file, a reading with over 16 earlier values counts as having had any.

**Fix.** A source now keeps the last 16 in that case too. A retained message is its device's last word, so it is compared with those alone. The provenance's new flag `is_latest` says so. Files are judged as before.

**Not taken.** Marking only a message whose content the connector knows: it forgets that after 400,000 others, and never knew an imported reading.
Letting it replace whatever the connector wrote: the device may have sent its correction without the retain flag.

**Open.** A device that goes back to an earlier value (5, 7, 5) looks just like a stored 5 that was corrected to 7. It is listed, since the other choice undoes a correction unseen. The script shows it with `--back`.

**Cost.** A retained value that has been followed by over 16 other corrections, none of them retained, comes back with a new subscription, as on 0.2.0.
A model tester of the fixes showed that (9000 for 17). `mqtt_old_retained_value_comes_back.py` is expected to fail.
One field in gRPC's `Updates`, one bit in the log, and another layout of a source's corrections, which no release has written. A reading with many values keeps 16, where it kept none.

**Tests.** `tests/finds/connectors/mqtt_new_retained_value_is_kept_out.py` and `after_many_corrections_a_devices_last_word_counts_unless_it_was_lately_replaced`.

**Later.** The hashes of packets are gone, and [sources judge repeats](../mqtt-repeats.md).

**Later.** What was left open here was closed by [the rule for repeats](../mqtt-repeats.md).
