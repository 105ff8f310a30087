# A node that the leader did not hear called itself healthy

**Found by** a model tester of the core under faults.

**How it showed.** With its outgoing packets dropped, a follower served nothing, yet said `healthy` and `can_lose` 1, and passed `/readyz`.

**Cause.** A node that is down still gets heartbeats, but no views. Its status went by the heartbeats and by the last view, in which it was up.

**Fix.** A heartbeat to such a node names the view that it is down in. Until it has a later one it is `cut_off`, and says nothing of the others.
A version is used, not a flag, so that a node which is heard again does not show its stale view before the new one comes.

**Cost.** One byte in each heartbeat.

**Tests.** `a_node_that_hears_the_leader_but_is_not_heard_is_cut_off` in `crates/sim/tests/status.rs`, and `tests/finds/record/unheard_node_says_healthy.py`.
