# A Kafka connector that was paused before its first save read on in another log

**Found by** a model that read the code.

**How it showed.** The connector had checked one partition and waited for another. It was paused, and the first topic was made again with five records. It counted the last three, and said nothing.

**Cause.** A standstill ends a session, so that the positions are checked again. That began only after the first save, or a slow cluster or link would end each session before it made progress.

**Fix.** Until then a thread of its own times the pauses of the whole process, which slow work does not cause. And the first save itself now counts as a standstill, once it is done.

**Cost.** A thread that wakes 20 times a second.

**Test.** `tests/finds/connectors/kafka_pause_before_first_save_hides_a_new_log.py`, on the stand-in broker.
