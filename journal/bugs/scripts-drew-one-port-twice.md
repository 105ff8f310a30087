# A find's script could draw one port twice

**Found by** a run of CI, in which one script of 293 waited 60 s for its first node.

**Cause.** The nodes' logs were gone, so this is by reading. `free_port` in `changes/lib.py` forgot its earlier ports at each call, and two other libraries never kept them.
Scripts that ran side by side could also take each other's.

**Fix.** Each library keeps the ports that it has given out, and each script runs in a network namespace of its own.
