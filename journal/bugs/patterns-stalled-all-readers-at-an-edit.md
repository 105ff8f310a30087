# Patterns stalled all readers of a node at each edit

**Found by** model testers of bad input and of the clients.

**How it showed.** With one subscription of 4,096 patterns like `m/7/*` on 200,000 sources, an edit stopped the node's other readers for 18 to 24 s.
With 1,500 gRPC sinks of one such pattern each, it stopped them for 6 s.

**Cause.** Every glob was tried on every name, on the hub's thread, and the hub counted all of a reader's globs as one search. Each gRPC
subscription then searched all names again, to tell its client the new numbers.

**Fix.** `PatternSet` makes a tree of the globs' literal pieces, so what they share is matched once, and a piece that a name lacks rules out all below it.
The hub counts each glob as a search, and past eight looks only at the names that the edit added. The gRPC subscriptions of a node share that list too.
Filing by the start alone was considered, and would have left `*/7/kwh` and `m/*/7` as slow as before.

The first attempt filed each glob under its rarest piece. Another model tester then made 3,000 globs that share all their pieces, such as `*0*a*b*c*`. Each was tried
once for every 0 in a name, which stalled a node for 25 s, three times as long as before.

**Cost.** None that was measured. A name visits each fork of the tree once at most. Thousands of globs that are made to match the same names in different ways
still cost that many steps for each name, though at an edit only for the added ones.

**Tests.** `a_name_is_tried_on_few_of_many_patterns` and `a_search_finds_what_trying_every_pattern_on_every_name_finds` in the `graph` crate,
`tests/finds/input/one_subscriber_stalls_all_readers.py`, and in `tests/finds/clients` `many_patterns_stall_all_sinks.py`,
`edit_stalls_a_crowd_of_rust_sinks.py` and the two `overlapping_patterns` scripts.
