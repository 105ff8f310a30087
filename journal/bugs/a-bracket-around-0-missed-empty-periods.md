# A bracket around 0 missed empty periods

**Found by** the generated test of odd meters, in seeds 71 and 104.

**How it showed.** A `flat` line with `above` below 0 was charged in an empty period only if something else had opened that.

**Cause.** Only `each` lines opened the periods of a meter in service.

**Fix.** Such a line opens them too, and charges for a measure of 0 only while the meter is in service.

**Cost.** None.

**Tests.** `so_is_every_invoice_of_odd_meters`.
