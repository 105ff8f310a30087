# A namesake was wired for all times

**Found by** a model tester, in 0.4.0.

**How it showed.** A total was replaced by one of the same name. Its invoice issued every closed period again as 0. If the new total's input was then dated back, its bill counted the past twice.

**Cause.** A new signal has had no update, so its wiring held for all times, though its readers still had what the old one gave for them.

**Fix.** From version 5 on, it is wired to those readers from the edit on, unless the old one was unused. The graph also records when a name in an invoice's params passes to another signal.

**Test.** `keys::replaced::a_total_of_another_kind_has_only_the_times_after_its_namesake` and `keys::replaced::a_name_that_an_invoice_has_used_tells_its_bearers_apart`.
