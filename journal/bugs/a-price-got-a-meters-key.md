# A price got a meter's key

**Found by** a model tester.

**How it showed.** One row had a meter's reading and a plain price. A corrected price then changed nothing: 500 was billed for 200.

**Cause.** The price was written with the meter's key, which outranks the correction's 0.

**Fix.** Beside a source that takes meters, a plain `last` source gets no key, in `import` and in `write`.

**Tests.** `ambiguity_tests::a_price_beside_a_meters_reading_does_not_get_its_key`.
