# Links that lose a few packets stopped writes (partly open)

**Found by** a model tester of the core.

**How it showed.** With Halvard's calm load on 5 nodes, links with 10 ms of real delay and a loss of 2% stopped writes for 26 s, and elections followed each other.

**Cause.** Cubic, Linux's usual TCP, takes each loss for a full link. By Mathis's formula such a link then carries about 5 Mbit/s, which is less than the load. Heartbeats [waited in the queue](slow-links-cause-elections.md).

**Fix.** Each connection between nodes asks for BBR, which goes by the rate that it measures. In 3 runs no write waited over 0.2 s.

**What is left.** A kernel may refuse BBR to a process that is not root's. The cluster is then overloaded, and stays up: in 2 runs there was one election, and small writes were refused for 2.7 and 13.4 s.
Only another transport, or several connections to each peer, could carry more with cubic. That was not tried.

**Tests.** `record/lossy_links_stop_writes`. With `--no-bbr`, by hand, it shows the limit that the manual states.
