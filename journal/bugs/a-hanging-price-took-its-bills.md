# A price that hung took the bills that read it into quarantine

**Found by** a model tester of changes.

**How it showed.** A user's price without fields hung on one input, and was quarantined. A reading dated in that time then cost the `bill` its 4000.

**Cause.** A bill runs such a price's code within its own run, and the watchdog knew only the bill.

**Fix.** The thread's `Watch` tells when it runs a kind as a price. The leader's verdict is then logged and replayed like any quarantine, but it only
bars that kind for that reader, whose state stays. The reader goes by the value that the price showed at the time. If a dated reading of the price's
sources may have moved that, the price counts as forgotten, and a bill is unknown until it has a `fallback_price`.

**Cost.** At first each reader found out for itself, which [stalled them in turn](a-hanging-price-stalled-bill-after-bill.md). Readers of a price of a user's kind also keep its values by wave. Saved states may begin with a list of kinds.

**Left out.** To blame the price itself: it may never have seen these inputs, and may be gone from the graph. To bar only the inputs that hung:
every other bad input would cost one more time-out.

**Tests.** `a_faulty_price_costs_its_bill_nothing` in `guarded_code.rs`, `a_bill_that_gives_up_a_price_kind_goes_by_what_was_shown_or_is_unknown`
and `tests/finds/changes/hanging_price_quarantines_its_bills.py`.
