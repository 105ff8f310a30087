# A late reading misses a total that 0.4.0 replaced

**Found by** a model tester.

**How it shows.** 0.4.0 makes the `sum` under an invoice a `linear`. After `upgrade finish`, a late reading for the time before leaves the invoice at 100 for 140, with no error.

**Cause.** Version 4 wired the new total to its inputs only from the edit on, so the invoice hears of nothing.

**Why it has no right value.** The old total's inputs and weights were not stored, so no right amount can be had. An error would need a guess that the new inputs were the old ones, and would be a false one wherever they were not.

**Fix.** The raise to version 6 [marks](../one-mark-for-the-unrecorded-past.md) the sources behind the successor, if a reader holds the former's amounts. They refuse that time, so all readers have the same facts.
A dated doubt for the readers was the other option. It was not built: every running total behind the successor would be an error for good, after one old correction.

**The rise across the replacement.** The successor counts it from that date on, and sets the start aside. Nothing can count that, since the graph lacks the dates from which the former total and its readers were wired.
Refusing the reading would refuse every later one too. A doubt would stop a sum of all meters for good, though 0.4.0 has dropped the same part of each timely dial from it.
But the invoice called such a period `complete`, with 220 of a rise of 480. It now is not, as for a doubted reading. That also holds for timely dials whose readings are kept, and where a total of the user's own kind was replaced.

**Tests.** `keys::lapsed::a_source_refuses_what_cannot_reach_the_reader_of_a_total_that_version_4_has_replaced` and `an_invoice_is_not_complete_without_the_start_of_a_rise_that_is_set_aside`.
