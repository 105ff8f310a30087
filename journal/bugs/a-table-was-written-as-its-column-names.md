# A DataFrame was written as its columns' names

**Found by** a model tester.

**How it showed.** `Series(values=DataFrame({7: ...}))` wrote the reading 7.

**Cause.** Any iterable passed for values.

**Fix.** Anything with `columns` is refused, as a dict is.

**Cost.** None.

**Tests.** `clients/python/tests/test_arrays.py`.
