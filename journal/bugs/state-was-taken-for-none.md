# A reactor with state was dropped unasked, and taken for a formula

**Found by** a model tester of changes.

**How it showed.** An edit without `drop_state` removed a reactor whose only field had `skip_serializing_if`, and a keyed one without fields. A bill
charged 20 for 1000 by such a price, and 0 for 500 by a price without fields that used `previous()`.

**Cause.** A kind had state if its `Default` serialized to some bytes. A kind without state was run afresh for earlier prices, with no past.

**Fix.** A kind has state if its traced shape holds any data, or its output is keyed. When a user's kind that is run for an earlier price asks for a
previous value or for updates, its result is not used: the reader takes what the price showed at that time. Waves of rule set 2 keep their values.

**Cost.** Readers of a price of a user's kind keep its values by wave, within the same room. After an upgrade, the time before it counts as forgotten
for the prices that were taken for formulas by mistake.

**Tests.** `own_prices.rs`, and in `tests/finds/changes`: `removal_drops_state_unasked.py`, `bill_takes_stateful_price_for_stateless.py` and
`bill_takes_a_price_that_never_was.py`.
