# Unsorted readings stalled a keyed register

**Found by** a model tester.

**How it showed.** One meter's year took 25 s in no order, and 0.1 s sorted.

**Cause.** Each late reading was followed by itself, and merged all unsealed data after it.

**Fix.** After 32 late runs of a key in one wave, the rest are stored one by one and followed together, as without keys.

**Cost.** None for runs that come in order.

**Tests.** `a_dial_takes_its_readings_in_any_order`.
