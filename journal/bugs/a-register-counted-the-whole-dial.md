# A register counted the whole dial after two bad readings

**Found by** a model tester of readings. The rounded limits were in the journal.

**How it showed.** 1000000, 1000010, 0, 65535, 1000020, 1000030 gave 1,000,040 for 30.

**Cause.** The two bad readings passed for a new meter, whose false rise widened the reach. The true reading was then within reach, and a rise was tried before the old meter's return.

**Fix.** While a new meter has made only a few rises, a large one that ends near the old high is the old meter's return. Ints are held to their limits exactly; they were rounded to floats.

**Wrong guess.** Trying the return first in all cases takes back a real new meter's whole use on the day when it passes the old one's high.

**Cost.** Samples from before the upgrade keep the old rule, so what they added stays.

**Tests.** `bad_readings_that_pass_for_a_new_meter_are_taken_back` and `a_registers_limits_are_exact`, and `tests/finds/readings/old_meter_back_billed_in_full.py` at 0.3.0.
