# A replay waited for a checkpoint that had expired

- **Found by** the simulator, in `an-outranked-bid-goes-on`, once other changes had shifted its timing.
- **It showed** as a sink that waited for over 2 s, though the leader had just given its history up.
- **Cause:** a blob that nobody has may yet be on its way. The reader of the log knew that an expired one is not, and the fetch of a replay's state did not.
- **Fix:** both end with `history_gone` at once.
- **Test:** that scenario, in `scenarios/regressions`.
