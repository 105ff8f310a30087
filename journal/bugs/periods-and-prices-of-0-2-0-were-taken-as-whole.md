# Periods and prices from 0.2.0 were taken to be wholly recorded

**Found by** a generated test.

**How it showed.** After an upgrade from rule set two, a month showed 773,680 for 1,325,888, and a bill 234,672 for 212,370.

**Cause.** Under rule set two, a source kept no trace of an undated update that a reading had outdone. So neither such amounts nor such prices were known to be missing.

**Fix.** A bill from then goes by its own history of prices, and keeps the undated amounts that only its ledger has. A period from then keeps its balance.

**Cost.** Such periods are worked out again only by a mending edit. That edit still drops those amounts from a period that has no bill with a ledger behind it.

**Test.** `upgrades::bills::drawn_histories_are_billed_as_if_there_had_been_no_upgrade`.
