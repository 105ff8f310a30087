# A 409 stopped all alarms

**Found by** a model tester.

**How it showed.** A receiver answered 409 to an idempotency key that it had had. After one lost answer, no alarm was posted again.

**Cause.** 409 was sent again for ever.

**Fix.** It is waited out for 3 s if the message may be a repeat, and otherwise for about a minute. Then the message is set aside and counted. It is not taken for delivered, since a 409 may mean something else.

**Cost.** With such a receiver, the repeats after a restart are listed and counted too.

**Tests.** `webhooks::a_receiver_that_answers_409_to_repeats_gets_the_later_messages`.
