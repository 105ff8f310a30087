# A flat bracket began with a key's first wave

**Found by** reading the code.

**How it showed.** A `flat` line around 0 missed the empty periods of an imported history, in an invoice without `meter` or `plan`.

**Cause.** No fact tells since when such a meter is in service.

**Fix.** New graphs and edits of version 5 refuse the line, as they do a standing charge. A running invoice keeps it until it gets a `meter`.

**Test.** `mended_invoices::a_flat_bracket_around_0_needs_a_source_that_tells_since_when_it_is_charged`.
