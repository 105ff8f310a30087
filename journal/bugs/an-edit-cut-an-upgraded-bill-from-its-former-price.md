# An edit cut an upgraded bill from its former price

**Found by** a model tester, in 0.4.0.

**How it showed.** A bill had changed its price under 0.3.0. After the upgrade and any edit, it ignored corrections of the former price.

**Cause.** The annals that an edit makes lacked the former price sources that came with the upgrade.

**Fix.** From version 5 on they are carried over. Under version 4, a node of 0.5.0 refuses an edit that would drop them. Where a node of 0.4.0 has taken one, `upgrade finish` first asks the bills' states for them, as the upgrade from 0.3.0 asks for old wirings.

**Cost.** On a cluster with bills that both 0.4.0 and an earlier release have edited, `upgrade finish` holds the waves twice. A correction that was ignored meanwhile must be withdrawn and sent again.

**Tests.** `keys::replaced::an_edit_keeps_the_former_prices_of_an_upgraded_bill`, `upgrades::mending::a_bill_follows_a_former_price_that_an_edit_of_version_4_has_cut_off` and `operator/edit_by_0_4_0_cuts_a_bill_from_its_former_price`.
