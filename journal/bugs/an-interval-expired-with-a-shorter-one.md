# An interval expired with a shorter reading of its start

**Found by** the generated test of odd meters, in seed 30.

**How it showed.** A reading within `retain_days` was set aside as forgotten.

**Cause.** All readings of one start expire together, and the shortest decided when. A long interval then took all its times with it.

**Fix.** The longest decides.

**Cost.** The shorter ones are kept that much longer.

**Tests.** `so_is_every_invoice_of_odd_meters`.
