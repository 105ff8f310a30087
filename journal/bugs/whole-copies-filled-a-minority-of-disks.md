# Whole copies filled a minority of equal disks

**Found by** a model tester. Beside named sinks that committed in turn, two of seven nodes were no replicas for over 100 s. It takes no fault.

**Cause.** Writes stop only once most disks are tight. A shard's twins got whole copies to the end. The keepers of blocks got them until they were tight themselves, which is too late where they are a minority.

**Open.** In one attempt both get fragments once the log that they must keep exceeds the room that a tight disk has left, about 23%. A primary goes by its own disk, so no message changes.
A first try counted only the history before the latest floor. By the first checkpoint the twins were then 4.6 MB ahead on disks of 20 MB, and still filled.

The second try passes the test below, but a node in `refills-after-rot-fill-a-disk.toml` then stays without its history. The cause of that is not known.

**Cost of the attempt.** In that state, twins and keepers gather fragments from the others. That was not timed. A twin whose disk is smaller than its primary's can still fill.

**Test.** `storage/whole_copies_fill_two_of_equal_disks`, also with `--no-shard`, is expected to fail.
