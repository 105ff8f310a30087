# Sums mixed readings across an outage

**Found by** a model tester.

**How it showed.** After an outage, two meters that always added up to 110 gave 200 behind a `fresh_sum`, and raised an alarm. One spike before an outage ran out a threshold's delay, and warmed a model.

**Cause.** An outage is no part of a reading's age. So a backlog was fresh, and so were the other meters' values from before it.

**Fix.** From version 7 on, [a sum takes no reading that is `ms` old by the clocks](../sums-after-an-outage.md). Counts of fresh and stale meters are as before.

**Cost.** After a long outage, such a sum is an error or stands still until each meter has reported or gone stale.

**Tests.** `edited::false_alarms`.
