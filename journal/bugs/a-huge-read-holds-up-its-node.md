# One huge gRPC read holds up the other reads of its node

**Open, but shorter.** Found by the author of gRPC reads, and listed in the manual.

**How it shows.** Beside a read of a million signals, another client's small read waits several times as long as beside the same read in pages.

**Cause.** A cell copies all of a snapshot's values between two waves, and runs no wave meanwhile. Most of that time went to a hash lookup for each signal.

**What was done.** Signals that lie side by side need no lookup now. On a busy machine the other read then waited 119 ms, where it had waited 377. Beside pages it waited 15.

**Wrong guess.** Long answers were encoded on the thread that serves other readers. They no longer are (`grpc/encoding.rs`), but the 377 ms were measured after that change.

**Left.** The wait still grows with the signals of one cell. Ending that needs a copy that is made over several waves.

**Tests.** `only_long_messages_are_encoded_on_another_thread`. `tests/finds/input/huge_grpc_read_holds_up_its_node.py` is expected to fail. It compares times, so it may pass.
