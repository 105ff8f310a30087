# A new runner waited ten time-outs for a fresh hang

**Found by** a model tester.

**How it showed.** After a change of leader, a hang and one lost node cost 11 s, and waves were withheld.

**Cause.** The new runner had the longer time-out for the old leader's waves. One job held those and the later wave that hung.

**Fix.** A job ends with the last wave that has the longer time-out.

**Cost.** None.

**Tests.** `tests/finds/record/hang_and_one_lost_node_withhold_waves.py`.
