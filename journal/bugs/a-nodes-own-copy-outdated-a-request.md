# A request that took effect was answered as if it had not

**Found by** a model tester of a record of clients' requests.

**How it showed.** The node that took an edit was paused for 2 s as the edit came into force, and another operator added the removed total again.
The node answered 400, "plan again", so `wavefront edit` removed the total a second time, with its state. In the same way a drop of a sink got 409, "nothing was done".

**Cause.** A node asks the leader again when an answer is late. The leader refused that second copy because of the first, and the node passed the refusal on.

**Fix.** A node that has asked more than once answers 503 to such a refusal, which leaves the outcome open. `edit` then does not plan again, and says that it may have taken effect.

**A first idea, dropped.** Answering 503 for every stale plan that was sent twice. An edit that waits its turn is sent again each second, so edits that are made at once would fail.
The leader therefore remembers which edit followed each base, and calls a plan stale where it knows that another did.

**Cost.** An edit that waits through an election and is overtaken must be run again by hand.

**Tests.** `record/refused_edit_took_effect_and_is_made_again` and `record/outdated_drop_took_effect` in `tests/finds`.
