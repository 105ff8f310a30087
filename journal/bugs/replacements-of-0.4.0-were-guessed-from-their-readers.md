# Replacements of 0.4.0 were guessed from their readers

**Found by** reading the code.

**How it showed.** A late plan left an invoice's period at a wrong number, once the invoice had lost a second input. A back-dated reader lacked the time before the replacement, once the old readers were gone.
A back-dated rewiring counted that time twice if a sum between a bill and its invoice was replaced too, and a back-dated price missed it.

**Cause.** Each check inferred the replacement from a direct reader's one date of removed inputs, which later edits overwrite or drop.

**Fix.** The upgrade records each replaced total with its date. The period is now an error, and those edits are refused.

**Cost.** None.

**Tests.** `keys::lapsed::an_invoice_tells_which_of_its_totals_version_4_has_replaced` and `no_edit_rests_on_the_time_before_version_4_replaced_a_total`.
