# A node took empty text for a graph without signals

**Found by** a model tester who came to the product as a newcomer. It is the node's half of `apply-from-a-pipe-removed-every-signal.md`.

**How it showed.** `POST /v1/graph` with `"graph": ""` and a wide `drop_state` removed every signal.

**Cause.** Empty text is valid TOML, and both lists of a graph may be left out.

**Fix.** Text that has only blank lines and comments gets 400. A graph without signals can still be stated, as `{}`.

**Cost.** None.

**Tests.** `empty_text_is_no_graph` in `crates/wavefront/tests/http.rs`, and `tests/finds/newcomer/apply_from_a_pipe_removes_everything.py`.
