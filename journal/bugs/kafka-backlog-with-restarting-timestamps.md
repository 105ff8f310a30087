# A Kafka backlog was set aside in part if its timestamps started again and again

**Found by** a model tester of the fixes.

**How it showed.** A gateway uploads one meter's six hours after another's, without a key, over three partitions. Each record's timestamp is its reading's time. Read live, all counted. Read as a backlog, 50,244 of 64,800 did, and the rest were set aside as forgotten.

**Cause.** Kafka has no order across partitions, so the connector merges them by their timestamps. Where those step back, one partition took its turns at once, and ran further ahead of the others than a source remembers.

**Fix.** A record whose turn lies before the time that the merge has reached is judged by its readings. It waits while it would pass 16 earlier readings of one of its meters in other partitions, if another record need not.

**Wrong guess.** Letting each partition wait at a step until the others reach theirs. That would hold up one that has a run from a wrong clock, and set its readings aside instead.

**A gap in that fix.** Only the next 4,096 records of each partition were seen. With 9,000 records in a row to one partition, 36,000 of 45,000 counted. And fewer than 16 readings could be passed for ever.

Now a second consumer reads ahead, and keeps each meter's earliest reading in each block of 1,024 records. That summary outlasts a session, so a bad link cannot make it begin again and again.
A record that passes no reading goes before one that passes a few. The survey runs only in a round whose timestamps step back: 1,024 in a row lie behind the merge, or a scan finds a step ahead.
That scan parses nothing, and runs if a timestamp equals its reading's time.
Tansu reports an end within its last batch, so a round now takes what the survey saw past it.

**Mistake on the way.** A first version surveyed whenever timestamps were the readings' times. 1.5 million readings of 100,000 meters, all in order, then took 24.7 s and 209 MB. Before they took 5.6 s and 83 MB, and now 7.1 s and 95 MB (one run each, on a busy machine).

**Not taken.**
- Holding the partition that stepped back, until another would pass its readings. Within the window, a new meter's upload looks just like a long run from a clock that is behind, which this would then set aside.
- Surveying every backlog. It would fetch and parse all of them twice, though a broker's or a producer's clock gives the right order.

**Limits.** The summary has half a million entries for all partitions, and moves on as they are used up. Timestamps that are neither the readings' times nor those of production are doubted only once the merge meets a step.

**Cost.** Where timestamps step back, records are parsed twice. A backlog that is surveyed is fetched and parsed up to three times, and nothing is saved during a survey.

**Tests.** In `tests/finds/connectors`: `kafka_reading_times_as_timestamps_set_backlog_aside.py`, and `kafka_long_runs_set_backlog_aside.py` in four forms.

**Later.** [Sorted rounds](../kafka-rounds.md) replaced this code.
