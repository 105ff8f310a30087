# A code between two edits erased a bill

**Found by** a model tester of recent fixes. It was a regression of [an earlier fix](a-report-between-two-edits-voided-a-handover.md).

**How it showed.** A meter at 500,090 sent 999,999 while no `register` had it. When the code came again, the next register fell from 1,030 to 20. After a 1 and a 2 it billed 500,129 for 40.

**Cause.** The heir believed the first reading of the vacancy, whatever it was. The code so became an old meter that could come back.

**Fix.** The heir takes all that the old register believed, and steps through the vacancy's updates without counting them. If the source still has all of those, no more is needed.
Else the dial is *behind* until it believes a reading. It then counts no rise from the old high and no jump, and a rise from a doubted reading only if that is of a usual size.
A large fall is doubted and not taken for a dip, since the meter may have been replaced. A new meter that has advanced for nobody takes nothing back when the old one returns.

**Wrong turns.** With one doubt alone, a 0 after the connect pushed out the vacancy's good reading, and a rise was lost (`new_tenant_pays_for_the_vacancy.py`). The dial now keeps that reading apart.
A new meter that climbed to just below the old high passed for a dip (`tenures::a_meter_that_nobody_had_for_a_while_bills_no_dial`).

**Cost.** Dials of format 3 have other fields. Where updates were lost, the readings cannot tell every case. A meter that is replaced unseen and shows up to ten rises below the old high loses those.
A dip of several readings that begins in the vacancy may bill the heir up to the meter's reach of the vacancy's use.

**Tests.** `moved_meters::the_old_registers_beliefs_judge_the_readings_around_a_vacancy`, whose values are worked out without the oracle, and `edited::moves::dated_bad_readings_between_two_edits_cost_nothing`.
