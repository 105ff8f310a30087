# Kafka's password went in the clear to any broker that a local one named

**Found by** a model tester of the connectors.

**How it showed.** With `server` on 127.0.0.1 and no TLS, the password also went to 192.0.2.7. `[librdkafka]` could also switch TLS or its checks off
under a `[tls]` table, or hold a password that no rule saw.

**Cause.** The rule looked only at `server`, and the library logs in to every broker that it is told of. `[librdkafka]` was applied after the rule.

**Fix.** For Kafka, any secret needs TLS or `trusted_network`, wherever `server` is. Settings that switch off TLS or the check of a certificate or
name are refused, and cipher suites without a certificate or without encryption are struck from a list that the file gives.

**Not taken.** librdkafka can ask before each connection, but rust-rdkafka 0.40 gives no way to set that callback. Checking the metadata first leaves
a race, since the library connects as soon as it learns an address.

**Cost.** A Kafka connector with a password and a local broker without TLS needs `trusted_network = true`.

**Tests.** `kafka_sends_no_secret_without_tls_and_checks_every_certificate` in `crates/connect/src/config.rs`, and
`tests/finds/connectors/kafka_password_leaves_machine_without_tls.py`.
