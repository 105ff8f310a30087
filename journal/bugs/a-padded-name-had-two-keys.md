# A padded name had two keys

**Found by** a model tester.

**How it showed.** The meter `"A17   "` counted twice when it came by a file and by MQTT.

**Cause.** `import` trims a name before it hashes it, and the connectors did not.

**Fix.** With `hash_keys = true`, such a reading is set aside, and the cause names the two settings that settle it. Only the user knows which key the meter has. Trimming by default was tried first and undone, since it gave such meters other keys at the upgrade.

**Cost.** A connector with padded names needs `"verbatim"` before its upgrade.

**Tests.** `crates/connect/src/route/tests.rs`, and `connectors/padded_name_gets_another_key_than_in_import`.
