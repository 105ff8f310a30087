# `--only` hid a header

**Found by** a model tester.

**How it showed.** The header of a joined file passed for an unwanted meter, so its 700 Wh were read as kWh. Rows with an empty meter vanished too.

**Cause.** An unwanted row was not looked at.

**Fix.** Such a row is refused if it names a column, has words for its time, or lacks its meter.

**Tests.** `import/only_hides_a_joined_files_header`, and `ambiguity_tests`.
