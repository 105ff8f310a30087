# A meter got its gateway's value

**Found by** a model tester.

**How it showed.** A meter that timed out was billed its gateway's total, and a reading without an id went to the gateway's.

**Cause.** Each field of each reading fell back on the whole message.

**Fix.** The message lends a key or a part of the source's name only if no reading has one, and a value only to a mapping.

**Tests.** `route::tests::a_reading_gets_neither_the_value_nor_the_key_of_its_gateway`.
