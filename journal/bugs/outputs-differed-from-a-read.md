# Outputs differed from a read

**Found by** a model tester.

**How it showed.** A mapping and a `top` came as hashes. A removed key had no name. JavaScript read two 18-digit meters as one. PostgreSQL's `history` kept an alarm on after an edit had made its signal plain.

**Cause.** Only a change's key was named, and by the graph after the edit. A key was only a JSON number. PostgreSQL was not given the keys that an edit ends.

**Fix.** Values are named as in a read, and old keys by the wave before. A key from 2^53 on also has `key_text`. `history` gets the removals, unless the edit is the very first wave after the connector has reconnected.

**Cost.** Consumers of a mapping or a `top` get names in place of numbers.

**Tests.** `webhooks::a_mapping_has_its_name_and_a_long_key_its_digits`.
