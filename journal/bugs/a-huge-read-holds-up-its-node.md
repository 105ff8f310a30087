# One huge gRPC read holds up the other reads of its node

**Open.** Found by the author of gRPC reads, and listed in the manual.

**How it shows.** Beside a read of a million signals, another client's small read waits several times as long as beside the same read in pages.

**Cause.** The answer is gathered and encoded in one piece.

**Test.** `tests/finds/input/huge_grpc_read_holds_up_its_node.py`. It compares times, so it may pass.
