# A bill that was added later took today's params for the past

**Found by** the author of readings, and listed in the manual. A model fixer found the second case by reading.

**How it showed.** Four readings whose prices had been 10, 20, 43 and 63 all cost 63 in a bill that was added after the edits. And a later bill whose price has state took
that price's present value for all earlier times.

**Cause.** Only a price's readers kept its earlier definitions and values, each from its own start.

**Fix.** The graph keeps the earlier definitions of each signal that can be part of a price, with the number of the edit that ended each. An edit has no time until its first wave, so
the changed signal notes that in its state. A new reader puts the earlier formulas together from both, and recalls their sources. Where that cannot be done, the time counts as forgotten:
an input was removed, a definition has made room, or the price is no formula and has ever changed.

**Ruled out.** Noting the old definition in the state alone: a cell that stays in place never sees both graphs. Noting the time of every reactor's last change, which would spare a later bill
the error for the times since then: by estimate it adds 10 bytes to a stateless reactor's 25.

**Cost.** Format 3 has a new part in graphs, of up to 4 MiB and a few bytes for each changed signal, and two numbers for each edit in a changed signal's state.
A later bill whose price has state shows an error for a reading from before it was added, even if the price has stood still since that reading.

**A model tester of this fix** found three more cases. The scripts are in `tests/finds/changes`.
- A signal that was replaced by another sort left no trace, so its new first value held for the past. It is now noted as forgotten: `later_bill_takes_a_replaced_signals_initial.py`.
- A source keeps only its last undated update, and its older readings were taken to hold until that. They now count as forgotten: `later_bill_takes_a_replaced_price.py`.
- The fix made writes wait 6 s when 20,000 bills were added for a price with 200 definitions. A bill now takes a 256th of its room in definitions, which is 4 there: `many_later_bills_take_few_definitions_each`.

Two more are in their own files: [an undated price that a reading replaced](a-later-bill-missed-an-undated-price.md), and [edits by 0.2.0](a-later-bill-missed-an-edit-by-0.2.0.md).

**Tests.** `crates/graph/tests/graph/later_bills.rs`, and `tests/finds/readings/later_bill_takes_todays_params.py` at 0.3.0.
