# An edit cut an upgraded bill from its former price

**Found by** a model tester, in 0.4.0.

**How it showed.** A bill had changed its price under 0.3.0. After the upgrade and any edit, it ignored corrections of the former price.

**Cause.** The annals that an edit makes lacked the former price sources that came with the upgrade.

**Fix.** From version 5 on they are carried over. Under version 4, a node of 0.5.0 refuses an edit that would drop them. Where a node of 0.4.0 has taken one, they stay lost.

**Test.** `keys::replaced::an_edit_keeps_the_former_prices_of_an_upgraded_bill`.
