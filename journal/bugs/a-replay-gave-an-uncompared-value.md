# A replay gave an uncompared value

**Found by** a model tester.

**How it showed.** Three runners agreed on -5, and a live sink got it. A sink that resumed on a fourth node, where the kind differs, got 5 for that wave. So did a past read and an explanation there.

**Cause.** A replay's frames waited for the next checkpoint only if there was one. Later frames left with the same handful. Explanations were never compared.

**Fix.** Whatever a replay finds with a user's code waits until a checkpoint bears it out (`history/doubts.rs`). A sink goes over to the runners at the last checkpoint. A read or an explanation of a later wave asks the leader for one.
Comparing with the runners' frames would spare that checkpoint, but older waves would still need the first mechanism.

**Left.** The node that differs answers `history_gone`, though another could serve the wave. An archive's explanation is not compared, as other code may be meant to run it.

**Cost.** Such a read or explanation replays up to the next checkpoint, and may have to wait for it. It gets 503 if none comes in a minute. Standard kinds pay nothing.

**Test.** `record/replay_gives_an_uncompared_value`, also with `--read` and `--explain`.
