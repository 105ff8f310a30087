# A page of a past wave came with the values of all signals

**Found by** a model tester of the clients. 0.2.0 has it too.

**How it showed.** A gRPC read with `numbers` was under way when the graph was edited. It named its 4 signals, and had values for all 200 of its pattern.

**Cause.** An edit renumbers a waiting read by its patterns, which know nothing of the page. The answer was of the read's own graph, so it passed the check for another.

**Fix.** The node cuts the answer to the page that was asked for.

**Test.** `tests/finds/clients/grpc_page_of_a_past_wave_has_all_signals.py`.
