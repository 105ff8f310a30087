# A 409 stopped all alarms

**Found by** a model tester.

**How it showed.** A receiver answered 409 to an idempotency key that it had had. After one lost answer, no alarm was posted again.

**Cause.** 409 was sent again for ever.

**Fix.** It is waited out for about a minute. Then the message is set aside and counted. It is not taken for delivered, since a 409 may mean something else.

**Cost.** With such a receiver, each repeat after a restart delays the later alarms by that minute, and is listed and counted. A wait of 3 s for possible repeats was undone: a model tester saw it drop alarms that had never been sent.

**Tests.** `webhooks::a_receiver_that_answers_409_to_repeats_gets_the_later_messages`.
