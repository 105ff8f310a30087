# A node was ready while every reactor was late

**Found by** a model tester.

**How it showed.** One write ran a slow reactor for 4,000 keys. No alarm came for 8 s, and `/readyz` answered 200 throughout.

**Cause.** Late outputs are excused while others flow. A cell that had only sources counted as such.

**Fix.** Only cells with reactors count. The node is now unready after 1.9 s. It stays ready, and `degraded`, while some reactor is on time, or a load balancer would cut off the alarms for a repricing.

**Cost.** None.

**Test.** `health::no_node_is_ready_while_only_sources_are_on_time`.
