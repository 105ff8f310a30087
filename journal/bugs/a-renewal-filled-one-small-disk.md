# A renewal that could free nothing filled one small disk

**Found** by the simulator: `sink-between-two-runners`, seed 11523799.

**It showed** as a node that acknowledged nothing and was no replica, from 15 s after the last fault to the end of the run.

**Cause.** A named sink was behind the floor, so a renewal could free nothing before its commit. The leader held renewals back for that only once more than a minority of the disks were short of room. Here only one was, and a renewal of the whole state took its last room. The repair of history had no part in it.

**Fix.** While a named sink is behind the floor, no routine renewal begins that a working disk has no room for. One that a change of the roster or tight disks wait for goes ahead as before.

**Still open.** The log alone fills such a disk in the end, and the status then warns of the sink. The simulator's operator heeds that warning only if half of the disks are short, so a long enough run can fail in the same words.

**Cost.** All disks keep their garbage until that sink commits past the floor. They could not have deleted it earlier.

**Test.** That scenario and seed.
