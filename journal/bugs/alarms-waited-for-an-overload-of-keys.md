# Alarms waited for an overload of keys

**Found by** a model tester, and the third cause by reading.

**How it showed.** An alarm's writer got 429 for 82 of 96 writes on a node that keyed writers flooded. Beside 10,000 price plans, its writes took 0.8 s.

**Cause.** All small batches shared one room at a gateway. Prices that were costly or a user's stayed in the alarms' cells. And a plain cell that read both an alarm and a total of keys counted as full while it only waited.

**Fix.** Each lane has its own room. Prices always get cells of their own. A plain cell that only waits for keys holds back no small batch.

**Cost.** Such graphs have more cells. A running cluster gets them at its next edit or upgrade.

**Tests.** `an_alarm_does_not_reach_the_keys_beside_a_wide_price_or_a_users_one`, `scenarios/apart/alarm-beside-small-flood.toml`, and the script `record/overload_of_keys_refuses_plain_writes`.
