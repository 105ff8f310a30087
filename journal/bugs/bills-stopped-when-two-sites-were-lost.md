# Bills stopped for 53 s when two sites were lost

**Found by** a trial on 150 machines with 4 million meters, and then a model tester on 40 nodes.

**How it showed.** Two of five sites were cut off during a load of history. A majority was up and alarms went on, but no bill came until the cut had ended.

**Cause.** Some cells had both runners in those sites. New ones replay from the latest checkpoint, which was up to 301 s old: nothing bounded the work between two checkpoints, and a long one was followed by a rest three times as long.
A deduplicator also fetched the blobs of one job at a time, and each blob came two to six times over.

**Fix.** Keyed batches come in only as fast as checkpoints save them, and the replay is quicker. [Young checkpoints](../young-checkpoints.md) has the rules.

**Still open.** The script on 40 real nodes waited 4.2 and 3.2 s, on an overloaded machine.

**Cost.** Bulk gets 429 while a checkpoint is behind, and checkpoints write more in all. That page has the figures.

**Test.** `debt::bills_keep_the_promise_when_two_zones_are_lost_in_a_load` in the simulator, which failed `timely` before, and the unit tests of `checkpoints/debt.rs`.
