# One token could shut all others out

**Found by** a model tester of bad input and the guards. The manual had named the like for subscriptions and connections.

**How it showed.** A token that may read one signal committed 10,000 sinks. No other holder could then make one, not even an admin.

**Cause.** Each limit was one count for all.

**Fix.** One rule, `is_within_share`: a holder may use 7/8 of what the others have left. It holds for named sinks, subscriptions, waiting reads, their signals,
connections, and readers' connections. It needs no setting and no list of holders. Equal fixed shares would have cut the one holder of most clusters far lower.

**Cost.** A lone holder that is no admin gets 7/8 of each limit, such as 8,750 named sinks. Those that exist stay.

**Left.** A holder can still slow others by its rate of requests. Several holders together can take nearly all of a limit.

**Tests.** `one_holder_leaves_named_sinks_for_the_others` in `crates/wavefront/tests/security.rs`, `one_holder_leaves_subscriptions_and_signals_for_the_others` of the hub,
`one_holder_leaves_connections_for_the_others` in `http/lanes.rs`, and `tests/finds/input/one_reader_blocks_all_new_sinks.py`.
