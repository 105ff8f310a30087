# A first register believed a glitch

**Found by** reading the code. A dial that rose by 10 an hour was billed 400,000 for a glitch beside its last expired reading.

**Cause.** A new track knew no pace, and so judged its first rise as a new meter's.

**Fix.** Since version 7 it takes the third fastest rise of the first 97 kept readings as its pace. A glitch is then doubted, and an expired one is listed.

**Cost.** An edit that adds a first register reads a day of each key twice. With fewer than four kept readings nothing tells a glitch from use.

**Test.** `a_first_register_judges_its_first_rise_by_the_pace_of_the_kept_readings`.
