# A founding through a load balancer hung

**Found by** a model tester of the fixes.

**How it showed.** Seven nodes had only a balancer's address to join. The founder waited for the other six for as long as it was watched.

**Cause.** Each node kept its one connection through the balancer. If that led to another waiting node, its greetings went no further.

**Fix.** A connection that leads to another node than its address names is given up after a second, so the next greeting may reach another.
Waiting nodes also tell each other the founder's address, and then greet it directly. By chance alone, a majority would seldom reach it at the same time.

**Test.** `operator/founding_through_a_balancer_hangs`. The simulator has no aliases.

**Cost.** One more field in a greeting. A node without a leader dials such an address once a second.
