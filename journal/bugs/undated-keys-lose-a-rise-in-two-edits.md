# Undated keys lose a rise in two edits

**Found by** a model tester of recent fixes. It is open, and 0.2.0 has it too.

**How it shows.** Three undated meters of a `last` source moved in two edits with no update between them. The two registers showed 1,300 for 1,500.

**Cause.** The source knows only when its last undated update came. The heir takes that for an unseen update of each meter that reported earlier, though the old reader saw it.

**No fix was tried.**

**Test.** `edited::moves::undated_keys_lose_no_rise_in_two_edits`.
