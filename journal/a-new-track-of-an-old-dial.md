# A new track of an old dial

**The problem.** A `register` with new params, or a dial's first, judges the kept readings anew. It began by believing the last one that had expired. If that was a glitch or the code for no meter,
the next two readings confirmed a jump, and the whole dial was billed. In seed 842 of the drawn invoices, a bill had 5,853,148.

The oracle wanted 3,781,100 there, and that was no better: it judged all readings by the new params, and so took an old removal's −1 for a reading.

## Options

| Option | Outcome |
|---|---|
| Keep a dial's track for every source, in case it gets a register | Not built. Interval volumes would need a mark for nearly every reading |
| Refuse the edit if any key had an odd reading that has expired | Not built. Among a million meters some always have, so no rollover could ever be mended |
| Drop the expired reading, and begin with the first kept one | Not built. That one is as likely to be a glitch, and every meter would lose a rise |
| **Expired readings stay as they were judged. With no judgement, the last is unproven** | Built |

An unproven dial has two readings from which it may go on: the expired one and the latest. If it goes on from the latest, the rise up to that is unknown. The register lists the reading as doubted, and its period is not complete.
This needed no new field: a doubt without a believed reading was an unused state.

The oracle follows the same rule with its own code. It asks the engine only which readings have expired.

## What cannot be mended
A glitch that is plausible for a new meter is believed. Take a dial that has kept 1,000,000 and 1,400,000. Its expired readings may have risen by 10 an hour, or by 400,000. Both have left the same facts,
and the second must be billed.

## Two finds beside it
- **Seed 1658** was a disagreement on `complete`, in which both sides had the same flaw. A doubt held up all periods, also those from before the invoice had that register. The engine had merely lost the expired doubt.
  Both now count a doubt only for the times in which its amounts reach the invoice.
- **Drawing expiry, edits and odd meters together** gave 3 failures in 100 seeds. A group's ledger expired in an edit's wave, before the new invoice had pulled from it, so a period had no statement.
  The oracle did not know that an interval which overlaps an expired one is set aside. And it still applies an invoice's new `no_meter` to expired readings, which the engine cannot (seed 20 with `WITH=keys,expiry,edits`).
  500 such seeds had four of that kind, and two wrong counts of gaps behind an expired point. Both are mended. In seed 433 the counts are unknown up to the first interval. A stand-in spell marks that, so it also holds if that interval comes later or is withdrawn.
  In seed 156, new terms cleared the cover from the last expired reading on, though an earlier interval reached beyond it. They now only add the interval before the kept readings.
