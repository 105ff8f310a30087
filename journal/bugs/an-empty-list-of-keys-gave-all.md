# An empty list of keys gave all keys, and arrays were refused

**Found by** a model tester.

**How it showed.** A customer without meters got everybody's. A NumPy array of ints with a gap was refused, and a dict as a series wrote its keys.

**Cause.** The clients sent no list for an empty one. A gap turns an array into floats.

**Fix.** Python refuses an empty list. Rust keeps it, since `with_keys` documents it as all keys. Python sends an array's whole floats as ints, takes NumPy's scalars, and refuses values that are no sequence.

**Cost.** A Python program that passed an empty list for all keys must leave it out.

**Tests.** `clients/python/tests/test_arrays.py` and `crates/wavefront/tests/runtime/tables.rs`.
