# Sums after an outage

**Problem.** An outage ages no reading, so that a cluster which comes back calls no meter stale. But a `fresh_sum` then added one meter's new value to another's from before the outage. Two meters that had swapped 10 and 100 gave 200.

A meter is *overdue* if it is fresh only because an outage does not count.

| Option | Outcome |
|---|---|
| Let outages age readings | Every `stale_count` jumps, and a `sum_known` drops meters, so other alarms trip. |
| Age only the readings that arrive later | A current reading still meets another meter's old one. |
| A sum is an error while a meter is overdue | Right everywhere, but it also blanks a lone sum that mixes nothing. |
| A sum keeps its value while a meter is overdue | Right for one sum. A keyed sum, or two plain ones, would still mix in their reader. |
| Keep the value where nothing is combined with it, and else be an error | A model tester saw it hide one meter's overload while another stayed silent. |
| The same, but an error also once the sum would change | Chosen. |

The error is not that of a missing value, so `sum_known` and `if_missing` pass it on. The counts of fresh and stale meters stay as they were.

A delay or a model would take a kept value to have held all through the outage, so those readers get the error too, and start anew. Pausing every threshold's delay in an outage was tried and dropped. It needs a wake-up each second for every pending key, and a delay on a source is meant to run on through a failover.
