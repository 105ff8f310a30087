# An undated estimate was imported as actual

**Found by** a model tester.

**How it showed.** A row with the quality `estimated` and no time was sent as an actual update, without a word.

**Cause.** Only a dated reading can be an estimate, and `import` dropped the quality of any other row.

**Fix.** It is refused, as over HTTP. `--quality` lets such rows count, or leaves them out.

**Tests.** `ambiguity_tests::an_estimate_without_a_time_is_no_actual_reading`.
