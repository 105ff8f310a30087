# Patterns stalled all readers of a node at each edit

**Found by** model testers of bad input and of the clients.

**How it showed.** With one subscription of 4,096 patterns like `m/7/*` on 200,000 sources, an edit stopped the node's other readers for 18 to 24 s.
With 1,500 gRPC sinks of one such pattern each, it stopped them for 6 s.

**Cause.** Every glob was tried on every name, on the hub's thread, and the hub counted all of a reader's globs as one search. Each gRPC
subscription then searched all names again, to tell its client the new numbers.

**Fix.** `PatternSet` files each glob under its rarest literal piece, be that its start, its end or a part between, so a name is tried on few globs.
The hub counts each glob as a search, and past eight looks only at the names that the edit added. The gRPC subscriptions of a node share that list too.
Filing by the start alone was considered, and would have left `*/7/kwh` and `m/*/7` as slow as before.

**Cost.** None that was measured. Globs that are made to share all their pieces are still tried one by one, but at an edit only on the added names.

**Tests.** `a_name_is_tried_on_few_of_many_patterns` and `a_search_finds_what_trying_every_pattern_on_every_name_finds` in the `graph` crate,
`tests/finds/input/one_subscriber_stalls_all_readers.py`, `tests/finds/clients/many_patterns_stall_all_sinks.py` and
`tests/finds/clients/edit_stalls_a_crowd_of_rust_sinks.py`.
