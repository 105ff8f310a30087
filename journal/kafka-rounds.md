# A round of Kafka is a file

## The problem
A source remembers only so many readings of a key, and Kafka has no order across partitions. The input estimated one from timestamps, through windows, scouts and surveys.
Each fix moved a limit, and five known issues were left. `kafka_drawn_backlogs_count_once` draws uploads and timestamps from a seed: 0.3.0 counted 14,612,899 of 14,991,632.
A later run of that seed passed on 0.3.0, whose order depended on its fetches. With lists of all three sizes and live meters in each run, it failed in 7 runs of 8, over six seeds.

## The rule
Read to the partitions' ends, sort by each reading's own time, and save in that order. Each batch's note has the ends, the last rank that was saved, a hash of the `[[in]]` tables and 64-bit fingerprints.

## Trying to break it
The model is `crates/connect/src/kafka/round/tests.rs`: the real sort, without broker or cluster, under drawn fetch orders, batch sizes and crashes. These holes in the first wording turned up while we wrote it, by reasoning.

| Hole | What closes it |
|---|---|
| The graph changes between a crash and the restart. A reading that has become bad is then neither counted nor listed | Rows do not depend on the graph. The batch that passes a row judges it |
| A list with 500 bad readings is listed in 500 batches | The record is kept beside the sort, and listed once for each graph |
| Sorted by time, partition and offset, two values of a reading can fall into two batches | The meter and the revision come before the partition, and no batch parts such a group |
| An operator writes the very offset that the source has, as the remedy for a new log of the same length | The connector's own values carry a leading 1 |
| The log's tail is replaced before a round is read again | The ends have fingerprints too, and are checked first |
| A link that breaks every minute never lets a long backlog be read | What was read outlasts the session |
| Compaction takes the record that held an undated update back, between a crash and the restart. The update sinks below the saved rank, and the level stays old | The note has the round's number of records. If it has changed, undated updates with `at_least_once` are all sent again |
| A local time in the repeated hour gets another moment after a restart, and so another rank | It ranks by its first moment |

Five faults were planted: ranks by timestamp, as before; undated updates held back by nothing, or by their whole partition; no rivals; and one listing for all graphs.
Four failed a test at once. The last passed until the test's records also had a reading that is always bad.

## Options that we left
- **Refusing every topic whose policy cannot be read.** Without a gap in the offsets nothing can have been removed, so we refuse only at a gap. Users without that right and without transactions go on as before.
- **Letting the later timestamp win between partitions.** In `kafka_reading_waits_for_its_correction` the correction has the earlier one.
- **No sources for the offsets.** The note would do, but operators read and move offsets there.
- **Pulling a meter's earlier updates forward,** in place of holding later ones back. Ranks would then survive any deletion, but one late record would put a whole partition's levels before older ones of another.
- **A sort of our own.** `grenad` is one, and takes files that stay in memory while they are small, so a live round touches no disk.

## The cost
Fetching and saving no longer overlap within a round. `tests/connectors/benchmark.py`, a million readings, old and new in turn, with three nodes and Tansu on four cores of a busy machine. The new build had no link-time optimisation.

| Readings in a record | 0.3.0, readings a second | Sorted rounds |
|---|---|---|
| 1 | 281,000, 284,000, 287,000 | 133,000, 139,000, 153,000 |
| 100 | 308,000, 460,000, 591,000 | 170,000, 253,000, 197,000 |

Four million readings, 208 MB of records, took 817 MB of files and 168 MB of memory.

## What is left
- An undated update is held back by earlier records of its meter. If retention deletes those between a crash and the restart, and its timestamp was earlier than theirs, it can sink below the saved rank and be skipped. The connector has by then stopped, and the operator has accepted a loss.
- A round keeps a few dozen bytes of memory for each undated meter, and for each listed record with several readings.
