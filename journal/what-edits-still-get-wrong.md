# What edits still get wrong

## Options for the mending edit
It took out a meter that 0.3.0 had removed, and [now mends only what was misplaced](bugs/a-mending-edit-dropped-removed-meters.md).

| Option | Why not |
|---|---|
| Keep a period whose readings add up to less than its amount | That is also what the errors look like that it is to mend, such as a rise booked at its end. 0.3.0 kept no trace of a removed signal. |
| Refuse a date before the last edit of 0.3.0 | No cluster that was ever edited could mend its older invoices. |
| Let the period find the rises in its input's pieces | Built as `2ad89432`, and undone. Sums by quarter hour hide the rises, so tariffs' bills stayed unmended. |

## What no mending edit can tell
A period's amount less its kept facts is a sum of two unknowns: amounts without facts, and errors of earlier releases. The edit can part them only where it can work the errors out.

| Case | Why the errors cannot be worked out |
|---|---|
| The amounts pass a `linear` | 0.3.0 booked its growth when a reading came, and kept no reading's time of arrival. A late reading and a removed meter leave the same states. Built all the same, it left a day with a late reading at 9,342 for 11,127. |
| A `bill` or `total` reads a `sum` | 0.3.0 took each of the sum's values for an amount. That depends on how readings fell into waves. |
| 0.4.0 made the upgrade | What was misplaced depends on the readings as they were at the upgrade. 0.4.0 noted nothing, and a reading does not tell whether it came before or after. |
| The first period has less than its facts | 0.3.0 did not note when a `close` was added. That looks like a removed meter that fed in. |

In these cases the edit trusts the facts, since late readings and added invoices are commoner than removed meters.

## What 0.4.0 dropped at its upgrade
It kept a bill's old ledger only for times of which the series had nothing.

| What is gone | Outcome of a late price |
|---|---|
| The amounts of a removed meter | Only their sum is left, in the bill's value. A late price [misses them](bugs/a-late-price-missed-a-meter-after-0-4-0.md). |
| The rises next to an undated update, of a dial that also had dated readings | The source never kept that update, so they cannot be worked out again. The bill is unknown. |
