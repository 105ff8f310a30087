# A barred price gave wrong bills

**Found by** a model tester. A keyed bill ignored a correction (40 for 1,280), a corrected reading gave -100 for 200, and a new price left the bills unknown, or at -105 for 55 with a `fallback_price`. Undated amounts that waited for a keyed price stayed an error once it was replaced. Neither the error nor the status named the price.

**Cause.** A barred price counted as what it had shown, or as forgotten. Neither is what its amounts were billed at, and two forgotten prices compared as equal.

**Fix.** [Amounts are held, and billed ones are taken back at their own price](../prices-inside-bills.md#what-a-barred-price-is-worth). Version 4 is unchanged.

**Cost.** The bill is unknown until it gets a new price, unless [a new run confirms the shown value](a-barred-price-hid-its-sound-past.md). A `fallback_price` waits for that too.

**Test.** `barred_prices` in the graph crate draws readings, edits and bars against a twin without bars.
