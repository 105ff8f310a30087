# A changed value was taken for an amount

**Found by** a model tester, and by the test of drawn edits, in 0.4.0.

**How it showed.** A `close` and a group were added to a keyed bill that had only a plan. They missed the history that was imported next. The other way round, an edit without a date wired a plain `sum` for all times, though a dated edit had given it a past.

**Cause.** An input counted as unused if its value had never changed.

**Fix.** From version 5 on, a running total is unused if all its meters are, and a sum only then. The leader asks for the states of all signals behind it.

**Test.** `keys::replaced::a_bill_that_has_only_a_plan_is_unused`, and `keys::drawn_edits`.
