# A padded name had two keys

**Found by** a model tester.

**How it showed.** The meter `"A17   "` counted twice when it came by a file and by MQTT.

**Cause.** `import` trims a name before it hashes it, and the connectors did not.

**Fix.** They trim it too.

**Cost.** Such meters get other keys after the upgrade, unless their table has `hash_keys = "legacy"`.

**Tests.** `crates/connect/src/route/tests.rs`.
