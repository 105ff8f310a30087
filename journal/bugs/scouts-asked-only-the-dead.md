# A majority without the first 32 members elected no leader

**Found by** a model tester, in the fix that gave bids a budget. No release had it.

**How it showed.** Of 69 nodes, the first 32 in the roster were down. After a short outage of the network, the other 37 never had a leader again.

**Cause.** A late or repeated bid asked only the first 32 members until one answered. Nothing widened it on silence.

**Fix.** Its repeats also go to up to 8 members spread over the roster, which each bid draws anew. Asking all would bring back [the collapse](elections-feed-themselves.md).

**Cost.** Up to 8 more dials for a bid that meets silence. Nothing changes up to 32 nodes. Such a majority still waits for its late turns, which double with each failed bid.

**Test.** `shared_host::a_majority_without_the_first_members_elects_a_leader` in the simulator's tests.
