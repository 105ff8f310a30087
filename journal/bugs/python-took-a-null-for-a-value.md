# Python took a null for a value

**Found by** a model tester.

**How it showed.** A dictionary-encoded pyarrow column with nulls was saved as 5, 700, 700, 700. A masked entry in an `Update` withdrew a reading.

**Cause.** `__array__` has any value in place of a null, and `numpy.ma.masked.tolist()` is `None`.

**Fix.** Arrow's own list is used, and only `None` itself withdraws.

**Tests.** `test_arrays.py`, `test_a_null_or_a_mask_neither_invents_nor_withdraws_a_reading`.
