# The checker timed its own start

- **Found by** CI, whose step `timed` failed now and then with nothing else running, and once showed 2.3 s against 2. The output of the last failure was lost, so this is the likeliest cause of that one, and not a proven one.
- **It showed** in 3 of 22 runs on starved cores: the sink `python/1` had an acknowledged wave after over 2 s. In 18 of the 22, its worst wait was that for its first frame.
- **Cause.** That sink is a process of its own, and the writers began while Python was still loading its modules. So the start of an interpreter counted as the cluster's delay.
- **Fix.** The writers begin once that program has loaded. Its connection and its snapshot still count, and the limit is the same.
