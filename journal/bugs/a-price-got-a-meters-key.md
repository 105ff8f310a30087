# A price got a meter's key

**Found by** a model tester.

**How it showed.** One row had a meter's reading and a plain price. A corrected price then changed nothing: 500 was billed for 200.

**Cause.** The price was written with the meter's key, which outranks the correction's 0.

**Fix.** The node tells which plain sources are only prices, and `import` and `write` refuse to give one the key of a meter beside it.

A first fix gave no key to a plain `last` source beside one that takes meters. It was undone, since a model tester got three wrong bills from it: dials with a key each merged into key 0, a price that 0.6.0 had imported outranked its correction, and one withdrawn row withdrew everyone's price. The merge rule does not tell a price from a dial, but the graph does, and a refusal changes no key.

**Tests.** `import::a_price_beside_a_meters_reading_is_refused_and_a_dial_is_not`, and `ambiguity_tests::a_price_does_not_get_the_key_of_a_meter`.
