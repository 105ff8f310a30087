# A series or a replay gave an outvoted bill

**Found by** a model tester.

**How it showed.** One copy of a price differed for a past hour. A sink got 50, and that node's series and replay gave 90.

**Cause.** A replay was checked against the next checkpoint only for users' kinds. A series was not checked.

**Fix.** A replay checks all that runs a user's price. Each page of such a series needs two runners that agree. For a plain total, each runner of its cell replays it.

**Cost.** Such a series is worked out three times.

**Tests.** `no_series_or_replay_gives_a_bill_by_an_outvoted_price`.
