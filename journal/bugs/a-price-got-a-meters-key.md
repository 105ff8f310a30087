# A price got a meter's key

**Found by** a model tester.

**How it showed.** One row had a meter's reading and a plain price. A corrected price then changed nothing: 500 was billed for 200.

**Cause.** The price was written with the meter's key, which outranks the correction's 0.

**Still open.** A fix gave no key to a plain `last` source beside one that takes meters. It was undone, since a model tester got three wrong bills from it: dials with a key each merged into key 0, a price that 0.6.0 had imported outranked its correction, and one withdrawn row withdrew everyone's price. The merge rule does not tell a price from a dial, so the source must say whether it has keys.

**Tests.** `ambiguity_tests::a_rows_key_is_for_each_of_its_columns` guards against that fix.
