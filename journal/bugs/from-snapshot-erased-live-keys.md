# `--from-snapshot` erased the retained messages of keys that were still there

**Found by** a model tester of the fixes. [The fix for keys that stayed](keys-stayed-when-they-were-gone.md) had caused it.

**How it showed.** A broker retained the 251,000 keys of a signal. After one run with `--from-snapshot`, the key that was sampled was erased, and was not sent again.

**Cause.** A snapshot has an error in place of more than 250,000 keys. The MQTT output took each key that it lacked for gone.

**Fix.** The connector reads the signal and the key from each retained message. It erases a key only if the snapshot lists that signal's keys, or the signal is gone or has no keys now.

**A gap in that fix.** A key of so large a signal that went or changed during the gap stayed retained as it was: 1 for 5. Now the connector reads the retained keys by name, at the snapshot's wave, and sends or erases each.
That takes a read of the past for each 1,000 keys. The script now changes a key during the gap.

**A second gap,** a model tester's lead: when such a signal was removed, its keys stayed retained, since the cluster could not list them. The connector now asks the broker which it retains (`--removed`).

**Test.** `tests/finds/connectors/mqtt_from_snapshot_erases_live_keys.py`.
