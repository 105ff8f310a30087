# An edit got a page of the present refused as invalid

**Found by** a model tester of the connectors, as a lead.

**How it showed.** A gRPC `Read` with `numbers` and no wave got "that wave is of another graph", if an edit came while it waited.

**Cause.** The node refused every page whose frame was of another graph than its selection. That is right only for a past wave.

**Fix.** It selects again in the graph now in force, and names that graph in its answer.

**Test.** `tests/finds/clients/grpc_page_of_a_past_wave_has_all_signals.py --present`.
