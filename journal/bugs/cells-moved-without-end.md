# Cells moved without end after a site was away

**Found by** a trial on 150 machines, and traced in the simulator.

**How it showed.** After a site had been cut off, ten runners a second were started and given up for as long as anyone watched, and the site never got its cells back.

**Cause.** To load a cell makes its node's timers late. The leader took that for a slow node, and called the move off. After 5 s the mark lapsed, and the empty node was again the best taker. A returning node's own cells were offered to it only once.

**Fix.** Placement records each runner that has yet to catch up (`runners/arrivals.rs`). Its node is not called slow while the cell's outputs do not wait for it and its other runners keep up. That grace lasts 10 s, so that a node which really crawls holds up no drain, and doubles for a cell each time that a load outlasts it. A node's absence is remembered until its stand-in has gone.

A prototype spared only the takers of moves, without a limit. A back-off alone left the nodes empty.

**Result.** In the scenario of six nodes, 12 runners were started from second 80 on, and now none.

**Tests.** `runners::a_zone_that_returns_gets_cells_again_and_placement_settles`, and the test in `arrivals.rs`. Every run of the simulator now goes on until no runner has started for 7 s, and fails if they still start a minute after the last fault.
