# A writer of several slow parts starved

**Found by** a model tester.

**How it showed.** It had no turn in 20 s, while the others had nine.

**Cause.** Its batch needed room in five regions at once. It also waited until its gateway asked again, and so got 503 in place of 429.

**Fix.** A batch that was passed over [may overdraw](../admission-by-work.md). One without room is refused after 800 ms at most.

**Cost.** A queue may be one batch longer.

**Tests.** `a_batch_that_was_passed_over_overdraws_once`.
