# A short series showed a revoked period

**Found by** a model tester, in a fix that had not been released.

**How it showed.** After a back-dated change from years to hours, the series of one day also had the former year.

**Cause.** A series had just been limited to the periods that begin in its range. The hour that replaces the year ends with it, and so begins later.

**Fix.** A waiting period also counts if it replaces one in the range.

**Tests.** `operator/short_series_shows_a_revoked_period`.
