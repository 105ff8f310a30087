# A graph's first kind of a user ran uncompared

**Found by** a model tester.

**How it showed.** An edit added a reactor whose copies all differ to a graph of standard kinds, and a write followed at once. In 8 of 20 tries a sink got one copy's number, and then 410.

**Cause.** A graph without compared cells counted as having no room for twins. The next program inherited that, and so one runner released alone until another was level.

**Fix.** Only the cluster's size and `runners` tell whether there is room.

**Cost.** None.

**Test.** `record/first_own_reactor_runs_uncompared`.
