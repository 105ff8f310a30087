# Busy nodes were called down in cascades

**Found by** the national load on 150 machines, and then by a model tester with 32 nodes on four cores.

**How it showed.** After a power cut under load, live nodes were called down up to 38 times, and 388 runners started where 158 were needed. A plain alarm was up to 6 s late.

**Cause.** A node had 550 ms to answer, however busy all machines were. Its cells then all started elsewhere at once, and their replays silenced further nodes.

**Fix.** The silence allowed grows with how late the median node's timers are, and above 32 nodes so does the patience with the leader. A costly cell that still has a runner keeps the lane of a silent node for 3 s, so one that
was only busy goes on with the runner that it has. Only a few costly repairs are under way at a time. In three power cuts, nodes were called down 1, 8 and 14 times before, and never after.

**Cost.** While most machines are busy, a silent node is called down up to 1 s later, and a large cluster's silent leader 500 ms later. A large cell has one runner fewer for 3 s more, or for up to a minute behind other repairs.

**Left.** The replay of the load since the checkpoint still takes its time. In those runs the first write took 6 to 8 s, and bills 5 to 12 s more.

**Tests.** Those of `control/runners/homes.rs` and `control/members/peers.rs`.
