# Explanations of keys missed their cause

**Found by** a model tester, in 0.4.0.

**How it showed.** A bill that an old price had changed listed no write. A feeder's explanation listed 100 meters of another.

**Cause.** Only a direct plain input with news counted as a cause, and a key was not followed into another key space.

**Fix.** A dated update counts through all levels that a keyed total reads. A lookup leads to the mapped key, and a group to its members. If neither has news, the cause lies with a former mapping, and all keys are shown. The first fix went by the present mapping alone, and left out a former member's late amount if a present member had news in the same wave. Now the mapping's past is read when the wave has dated updates. The simulator's check demanded every key's writes, and now demands those of members before the wave, after it, and as of each write's date.

**Test.** `tests/monitoring/test_explained_keys.py`.
