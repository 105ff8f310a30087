# A meter that is moved while it sends 0 bills its whole dial

**Found by** a model tester of the fixes. **Open.**

**How it showed.** A meter whose last undated update was 0, or whose last eight readings were, was moved between registers. The two together showed 507,800 for 5,900, with no error.

**Cause.** The new register goes on from what the source has: eight readings, or one undated update. It does not get the old register's dial, so it takes the 0 for the meter's start,
and counts the return as a jump.

**Not tried,** for lack of time. More readings would only move the limit, and a source keeps no earlier undated updates. The change of the graph would have to hand the old register's
state of that meter to the new one, which may be in another cell.

**Test.** `tests/finds/changes/move_during_zeros_bills_the_whole_dial.py` shows it.
