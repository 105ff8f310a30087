# A cell with jurors moved back and forth every second

**Found by** the simulator's new check that placement settles, in `juries-change`.

**How it showed.** With no fault, two cells went from one node of a zone to the other and back, once a second and for ever.

**Cause.** A move is begun for one lane, but ends by relieving the least wanted. `bring_near` did not check that those are the same, so its taker replaced its zone's other runner and not the far one. And a move that was to part two runners of a zone could replace the third instead, to keep a near one.

**Fix.** `bring_near` checks the lane as the other reasons do. A runner that shares its zone is less wanted than any that does not.

**Test.** `tests_of_rest::drawn_clusters_come_to_rest`. Of its 5,000 drawn clusters, 82 never came to rest, and 24 after the first change alone. None of 600,000 does now.
