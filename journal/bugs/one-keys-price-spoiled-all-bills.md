# One key's hanging price made all bills unknown

**Found by** a model tester.

**How it showed.** The price of one meter in 1,000 hung, and the other 999 bills became unknown.

**Cause.** A bar named only the kind.

**Fix.** It names the reactor and the key or the parts. After 32 keys it takes the cell's parts, as a quarantine does. A barred key that has shown no price yet is unknown, and does not wait for a later one.

**Cost.** Each such key costs a time-out. Version 4 is unchanged.

**Tests.** `a_bar_of_one_key_and_price_leaves_all_other_bills_right`.
