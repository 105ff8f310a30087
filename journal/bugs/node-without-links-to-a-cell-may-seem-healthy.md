# A node that cannot reach a cell may call itself healthy (not shown)

**Found by** a model's review of the journal, which says that such a node's sinks get 503 while it passes `/readyz`.

**Attempt.** `tests/finds/record/node_without_links_to_cells_says_healthy.py` cuts one of nine real nodes from all but the leader. Its traffic takes a
detour, its sink gets its frames, and so its status is true. In the simulator, a node that was cut from all runners took detours too.

A fix was written first: a node whose watch lacked a released wave probed that cell's runners, and was `cut_off` until one answered. No test could make it
fire, so it was dropped.

**Left.** Health still goes by the leader's word on the cells. A fault that stops frames on the detour too, but not heartbeats and reports, would go unseen. None is known.
