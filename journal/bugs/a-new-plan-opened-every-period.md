# A new plan opened every period

**Found by** a model tester.

**How it showed.** With 26 months of periods, 300 changes of plan held outputs for 11 s. A reading of the year 2000 held a daily keyed invoice for 16 s.

**Cause.** Any plan touched all pages, and so did the change in how far its source had reported. The cache of grids emptied itself past two years. Each look-up among a key's packed periods began at the newest.

**Fix.** A plan touches the periods from its date on. A keyed invoice keeps 64 MB of grids, and drops the oldest first. Packed periods get an index as far back as one is sought.

**Cost.** That memory, for invoices of many years.

**Tests.** `a_new_plan_concerns_no_earlier_period`, `one_rise_reaches_many_periods`.
