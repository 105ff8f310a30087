# Joined archives lost a file

**Found by** a model tester.

**How it showed.** Of two concatenated zip or Parquet files, one was imported.

**Cause.** Both formats are read from their end.

**Fix.** A zip file with bytes before its archive is refused, and so is a Parquet file in which another begins.

**Tests.** `import/joined_archives_lose_a_file`, and `parquet::tests::joined_files_are_refused`.
