# A quarantined or outvoted price was billed

**Found by** a model tester.

**How it showed.** A keyed price that gave its process id was quarantined, and the bill was later one node's process id. With one differing copy of a plain price, some bills charged that copy's price, and a standard bill was quarantined.

**Cause.** A bill runs a stateless price itself. Its cell was compared only if it also owned a user's reactor, and only a hang inside the bill stopped it from running the price.

**Fix.** Every cell that may run a user's price is compared. A price's quarantine carries a bar for all that run it. A standard kind that differs gives up its prices and keeps its state. See [prices inside bills](../prices-inside-bills.md).

**Cost.** Those cells have three runners, and wait for a ballot. Bills on a quarantined price whose sources have dates become unknown. Version 4 is unchanged.

**Tests.** `a_quarantined_price_is_barred_for_all_that_run_it_or_come_to` and `a_bill_is_compared_and_gives_up_its_price_where_it_differs`.
