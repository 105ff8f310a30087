# A revert took whole reactors

**Found by** a model tester.

**How it showed.** The revert of a rewiring undid a later mend of the formula, and raised an alarm. That of an `apply` was refused after a retune of another param. That of a dated edit which added a source was refused with a date and without.

**Cause.** The undo had the whole reactor if the edit had, or if an input was listed twice. It also removed the source in the dated edit.

**Fix.** The undo names only the inputs and params that differ. Where only the whole list can say it, the whole reactor must be as the edit left it. Removals follow in a second change.

**Cost.** None.

**Tests.** `change_log`, and `edited::timelines`.
