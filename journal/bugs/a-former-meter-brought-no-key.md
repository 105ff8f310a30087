# A first reading on a former meter got no invoice

**Found by** a model tester.

**How it showed.** A reading that came after the invoice had changed its `meter` gave no statement, and 6,000 if it came before.

**Cause.** Only present inputs brought new keys.

**Fix.** Any meter or plan brings a key that has a reading before its last period ends. Edits and the upgrade look for such keys too.

**Cost.** None.

**Tests.** `a_first_reading_on_a_former_meter_brings_its_statement`.
