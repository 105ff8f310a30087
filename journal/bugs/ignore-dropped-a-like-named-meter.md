# `--ignore` dropped a like-named meter

**Found by** a model tester.

**How it showed.** `--ignore A-` also left out the column A+, without a word.

**Cause.** Names were compared without their punctuation.

**Fix.** A flag that names a column exactly means no other.

**Tests.** `import/ignore_drops_a_like_named_meter`, and `ambiguity_tests`.
