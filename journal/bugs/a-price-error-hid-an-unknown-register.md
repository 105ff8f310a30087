# A price's error hid an unknown register from `close`

**Found by** a model tester of the fixes.

**How it showed.** A bill's price had overflowed, and its `register` could not count a late reading. The bill showed the overflow, and `close` gave a statement of 100 where 200 was due.

**Cause.** `close` waits only for an error that says "unknown", and a reactor shows the first error among its inputs. Only `sum` and `linear` looked further. `total`, `max` and `sum_known` hid it as `bill` did.

**Fix.** The runtime does it for every kind, users' too: if a run ends with an input's error and another input is unknown, that one shows. The oracle follows the same rule.

**Cost.** A run that ends with an input's error looks at all inputs. Rules 2 are unchanged.

**Tests.** `no_other_error_hides_an_unknown_register_from_a_close`, and `tests/finds/readings/price_error_hides_unknown_register.py` at 0.3.0.
