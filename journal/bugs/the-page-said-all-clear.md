# The page said "All clear" while an alarm was on

**Found by** a model tester, in 0.4.0.

**How it showed.** After its node had stood still for 15 s, the page showed no keyed alarm for 144 s.

**Cause.** A panel rested ten times as long as its last request took, and the old counts of keys were drawn as fresh.

**Fix.** A rest lasts 5 s at most. Each count has the time at which it was asked for, and after 10 s the page says that more alarms may be active.

**Cost.** An open page goes through the keys of a large graph more often.

**Test.** `tests/monitoring/test_keyed_truth.py`.
