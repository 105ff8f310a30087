# A webhook repeated its whole backlog

**Found by** a model tester.

**How it showed.** After a restart, 20 s of messages came again.

**Cause.** The position was saved only after a run of up to 10,000 messages.

**Fix.** A webhook takes one wave at a time. One large wave is still repeated whole.

**Tests.** `webhooks::the_position_moves_while_a_backlog_is_delivered`.
