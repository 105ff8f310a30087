# A padded name had two keys (open)

**Found by** a model tester.

**How it showed.** The meter `"A17   "` counted twice when it came by a file and by MQTT.

**Cause.** `import` trims a name before it hashes it, and the connectors did not.

**Fix.** Only in part: `hash_keys = "trimmed"` matches `import`. Trimming by default was undone, since it gave such meters other keys at the upgrade, so that they counted twice.

**Cost.** `hash_keys = true` keeps 0.4.0's keys, and so the bug.

**Tests.** `crates/connect/src/route/tests.rs`. `connectors/padded_name_gets_another_key_than_in_import` shows what is open.
