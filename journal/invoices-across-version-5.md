# Invoices across version 5

**The problem.** Version 4 issued wrong statements, and its saved bytes are frozen. After the upgrade the wrong ones must be issued again, and the right ones must not.

**Bytes.** In postcard an `Option` is an enum of two variants. So a book's lost times, a page's plans and a dial's `no_meter` became enums with a third variant, which only version 5 saves.
That also marks which rules have kept a book.

**The first wave.** The upgrade is no edit, and wakes nothing. A kind can now say that its saved state is outdated, and then runs in the next wave.
An invoice reads each meter's ends again, and looks at the pages that have a tier below 0 or a time without a plan. A statement is issued only if its hash changes.
Pulling all amounts again was ruled out: each period with an expired reading would become an error.

**Removals.** Version 4 counted a doubted reading before a removal. Nothing tells an error code from a true last reading, and a correction must take back what was counted.
So a track lists the doubted readings that a removal followed at the upgrade, and only those keep the old rule. One time for all came first, and [billed later imports](bugs/an-error-code-was-billed-after-the-upgrade.md). A date in the graph would not do, since waves run by the old rules after any date that the leader can know.

**The oracle.** It shared no code with invoices, but it had their formulas, and its cases had no removed dial, no bound below 0 and no long interval.
It now follows the manual, and a second generated test draws those.
