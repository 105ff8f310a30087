# One meter got two keys

**Found by** a model tester.

**How it showed.** A reading counted twice if its meter was once "north (kWh)" or "north" in quotes behind a space, and once north. So did 10 234 567 from a file and a connector. Two long keys that were saved as floats became one.

**Cause.** Units and quotes were hashed with the name, the connector hashed what `import` takes for a number, and a float's size was not checked.

**Fix.** Those names now get the common key. Since 0.4.0 gave another, the user must say which is meant. A number with an exponent is no int from 2^53 on.

**Tests.** `import/unit_is_hashed_into_the_key`, `import/spelled_meter_gets_a_wrong_key`, `connectors/grouped_number_gets_another_key_than_in_import`, `ambiguity_tests` and `route::tests`.
