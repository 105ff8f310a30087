# `POST /v1/graph?dry_run=true` made the change

**Found by** a model tester of bad input.

**How it showed.** The request got 200, and the reactor that it named was removed with its state. Write, commit, status and others ignored
unknown parameters too, though the manual says that they are refused.

**Cause.** Only handlers that had parameters looked at the query.

**Fix.** `Routes::route` refuses every parameter. A handler that parses its own is added with `route_with_query`, so a route that forgets is strict.

**Cost.** A monitor that adds a parameter of its own to `/healthz`, `/readyz` or `/metrics`, or a link to `/` that has one, gets 400.

**Tests.** `every_route_refuses_an_unknown_query_parameter_and_changes_nothing` in `crates/wavefront/tests/http.rs` goes through the routes of
`docs/openapi.yaml`. Also `tests/finds/input/dry_run_in_the_query_is_applied.py`.
