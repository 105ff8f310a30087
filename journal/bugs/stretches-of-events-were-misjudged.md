# A brief stretch of events counted twice, and another till's file was refused

**Found by** a model tester of the fixes.

**1. 50 s out of a file of two minutes counted twice.** A stretch must touch three periods, and the shortest had 28 s. The shortest now has less than a millisecond.

**2. Two tills that were closed on the same days lay "within" each other,** if they had several rows a day. An end that differed looked like one that was cut.
But a stretch also has the row just before and just after each of its inner periods. A period's mark now holds those too, which takes no further mark, and replaces the rule for periods of one row.

**Open.**
- If a period begins or ends with several rows of one moment, a stretch may have any of them. Such a file is marked as before, so 2 remains for it (`import_checks_misjudge.py --ties`).
  Marking the whole moment would let a stretch that is cut within it count twice, which is worse than a refusal.
- A week out of a month of daily rows counts twice if its last day is only partial (`stretch_with_a_partial_day_counts_twice.py`), as in 0.2.0.
  By its marks it is the second till: alike within, and different at an end.

**Tests.** `a_stretch_is_refused_however_brief_and_wherever_it_is_cut`, and `tests/finds/import/import_checks_misjudge.py` with `--brief` and `--pairs`.
