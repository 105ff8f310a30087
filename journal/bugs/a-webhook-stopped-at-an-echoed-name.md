# A webhook stopped at an echoed name

**Found by** a model tester, in a fix that was not yet released.

**How it showed.** A receiver answered 422 and quoted the message, whose meter was "HTTPS server room". The message was sent again and again, and no later alarm came.

**Cause.** Words that blame the connection were sought in the whole page, for any status.

**Fix.** They count only in a 400, and only if the message does not have them.

**Tests.** `webhooks::only_a_refusal_of_the_message_itself_drops_it_and_each_drop_is_counted`.
