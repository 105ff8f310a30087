# A meter that is moved while it sends 0 bills its whole dial

**Found by** a model tester of the fixes. **Fixed.**

**How it showed.** A meter whose last undated update was 0, or whose last eight readings were, was moved between registers. The two together showed 507,800 for 5,900, with no error.

**Cause.** The new register goes on from what the source has: eight readings, or one undated update. It does not get the old register's dial, so it takes the 0 for the meter's start,
and counts the return as a jump.

**Fix.** The change of the graph has a register that had the meter *hand it over*: its samples from 16 before the last that it believed, and the state of its dial before those.
They travel in a transfer and in the new cell's patch, so replays and restores have them too. The heir keeps them as foreign samples, by the rollover that they had.
That also holds between ints and floats, and for an input that is a reactor's value, where each move had lost one rise.

If no register has the meter at the time, the one that had it last hands it over. If it has reported since, the heir goes on from the source's last updates instead, but never from a 0.

**What the fix broke.** A model tester of the fixes found both. At first the old past was put before the source's later updates, across the gap. A new tenant then paid for the vacancy after one bad reading
(`new_tenant_pays_for_the_vacancy.py`), and a meter that had rolled over meanwhile counted nothing (`meter_counts_nothing_after_a_vacancy.py`). And the old register was restored once for each heir
(`splitting_a_register_stalls_the_outputs.py`).

**The same cause.** A model tester of the operator's tools found that no zero is needed. The new register doubted a rise that the old one had believed, and counted it again: after eight quiet hours
(`move_after_a_quiet_night_bills_twice.py`), or between a dated history and the last undated update (`move_after_imported_history_bills_twice.py`). The handover mends both. A register that gets a meter which none had
no longer counts such a jump either. The same tester saw outputs wait 3.5 s after 5,000 meters were moved, since each remembered reading was decoded to find the last eight. They are now looked up from the end
(`move_of_many_meters_stalls_the_outputs.py`).

**Cost.** A few hundred bytes for each moved meter pass through the leader, and more for one that has sent nothing good for long. Patches and states of format 3 have a new part.
The simulator cannot follow a move between a plain register of ints and one of floats or with `leave_out_forgotten`. At first it drew such changes, and failed 21 seeds of 60 on a graph with both. It now draws none.

**Ruled out.** More of the source's readings would only move the limit, and a source keeps no earlier undated updates. To hand over all samples would send 41 days of each meter through the leader.

**Left.** A late change of a reading before those 16 reaches only the old register. It can change the meter's largest rise there, by which later jumps are judged.
A meter that no register has had begins with what its source shows, as with any first reading.

**Tests.** `edited::moves::a_move_during_zeros_does_not_bill_the_dial`, `moves_among_zeros_dips_and_roll_overs_keep_the_sum` and the three tests after it.
`edit_fuzz.py` now moves meters that send zeros and dips and roll over.

**Expected to fail.** `edited::corrections::an_old_correction_shortens_a_moved_meters_reach` shows what is left: the new register believes a bad reading, and the two count 55,536 for 43. No fix was tried.
