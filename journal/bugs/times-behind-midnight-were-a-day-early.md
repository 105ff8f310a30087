# Times behind midnight were a day early

**Found by** a model tester.

**How it showed.** With a date beside the times 00:30 to 00:00, or 06:00 to 05:00, what lay behind midnight was saved a day early.

**Cause.** Each time was joined to its row's date alone.

**Fix.** The import follows its first meter, and refuses a date whose even steps pass midnight. It does not move them, since such a day may as well begin on the day before.

**Tests.** `import/last_column_of_a_day_is_a_day_early`, and `ambiguity_tests`.
