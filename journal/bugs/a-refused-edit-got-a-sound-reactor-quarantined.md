# A refused edit got a sound reactor quarantined

**Found by** a model tester.

**How it showed.** An edit that would remove a keyed reactor got 400. Then one wave took that reactor 15 s, and it was quarantined.

**Cause.** Nodes halt a slow reactor that an edit on offer drops. The leader never said that it had given an edit up, so they guessed that an offer stands for a minute.

**Fix.** From version 5 on, the leader says twice a second that an offer stands, and at once when it has ended. An offer lapses after 2 s of silence, which covers a lost message and a lost leader.

**Left.** An edit that has waited ten time-outs for the reactor gets it quarantined, and may then still be refused for what the states show. It cannot be judged before that wave has ended.

**Cost.** Those messages.

**Test.** `record/refused_edit_quarantines_a_sound_reactor`.
