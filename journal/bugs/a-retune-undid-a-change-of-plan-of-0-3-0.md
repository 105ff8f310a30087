# A retune undid a change of plan of 0.3.0

**Found by** a model tester.

**How it showed.** A bill had gone from tariff A to B under 0.3.0. A back-dated retune of B then billed A's time too, and one of A was ignored.

**Cause.** Only the bill's own history has that move, without names. The graph takes the present price for that of all times.

**Fix.** From version 5 on, such an edit asks the bills, and is refused if it reaches before a move that concerns it. Matching the history to the graph's tariffs by their params would be a guess, since two may be alike. Dated edits can state the move first.

**Cost.** An edit of a price that is dated before the earlier release's last edit reads the state of every plain bill.

**Test.** `upgrades::former_prices::a_price_is_not_retuned_from_before_a_move_that_the_graph_does_not_know`.
