# A refusal hid what an earlier copy had done

**Found by** two model testers of 0.6.0.

**How it showed.** `upgrade finish` was refused since a node was down. That node had the first copy of the request, woke after 20 s, and asked the new leader again, so the way back was closed. And a request whose first copy had saved its batch got `already_saved`, a 4xx, which says that it saved nothing.

**Cause.** A gateway renewed the age of a question that the leader was working on, however long it had itself stood still. The command ignored that an attempt had had no answer. `already_saved` was missing from the refusals that a second copy must not pass on.

**Fix.** Such a question ages from when it was last sent, and is given up like any other. The command says that an earlier attempt may have taken effect, since no node can rule out a copy that lies unread in a socket. `already_saved` for a second copy becomes a 503.

**Tests.** `a_node_that_has_stood_still_does_not_ask_again_for_a_raise` and `a_batch_that_an_earlier_leader_may_have_saved_is_not_told_that_it_saved_nothing`, in `ingest/gateway`.
