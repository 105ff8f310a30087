# A late mapping between forgotten prices was ignored

**Found by** a model tester.

**How it showed.** A bill had left a `lookup`, whose prices' source was then replaced. Late data gave 45,352, and timely data 48,360.

**Cause.** A late mapping took the key from one forgotten price to another. The two compared as equal, so nothing was priced anew.

**Fix.** From version 5 on, those times are in doubt, and the bill is unknown.

**Test.** `keys::late::a_late_mapping_between_two_forgotten_prices_makes_a_bill_unknown`.
