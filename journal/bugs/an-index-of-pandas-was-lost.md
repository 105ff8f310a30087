# An index of pandas was lost

**Found by** a model tester.

**How it showed.** After `set_index("meter")` with consecutive numbers, all rows of a Parquet file were of key 0, and replaced one another.

**Cause.** pandas stores such an index only in the file's metadata.

**Fix.** A named one is read as a column, and refused if it does not fit the rows.

**Tests.** `parquet::tests::an_index_that_pandas_keeps_in_its_metadata_is_a_column`.
