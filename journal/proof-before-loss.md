# Proof before anything is given up

## The problem
Three rules let data go on an assumption: that a silent member has lost its disk, that a listed file is sound, and that a leader still leads. Testers broke each on real processes.
The model of [stripes](cold-pages.md) had the first two built into its fairness, and there was none for the third. This entry replaces rule 4 there, and widens rule 6.

## Silent members
The model now has a member that is silent and unharmed. With the old rule it loses the stripe among four nodes.

| option | verdict |
|---|---|
| Excuse a member only after `evict_after_s` | The drain would lose the same readings two minutes later. Newcomers would wait that long beside a dead minority |
| Excuse nobody, and always code again | With 70 of 150 dead, k falls from 60 to 6, and an automatic eviction fills the disks |
| Excuse nobody, and wait | Then no node can replace the dead |
| **Go by the change** | Chosen |

- A join raises k + f by at most one for each joiner, and each joiner holds its fragment. So the count holds whatever the silent have, also if a joiner replaces a dead member.
- An eviction erases no disk. It does without members that are given up by the same `evict_after_s`, and waits for the others.
- A drain lets a disk be erased, so it excuses nobody. The stripes get a code that the able members cover, but only if all of that fits. Otherwise the drain is refused.

## Unread copies
Fairness now limits only faults, and no longer the operator. Without an audit the model loses a stripe as three nodes become two.
The audit is a question and an answer of its own, since a listing of version 4 has no field for it. The answer names the first listing that shows its findings, and a report counts only if it echoes a later heartbeat.
A join needs none: a minority of the old side is one of the new.

The first search with the new fairness failed on a fragment that was deposited before a change and named after it. A change ends only after a checkpoint of its own, so the model now drops such deposits.
That is exact for new stripes. A new code can stay under way across a checkpoint, but its holders are then audited with all else.

## Expiring history
| option | verdict |
|---|---|
| A lease: expire only while a majority was heard lately | A paused leader reads old acknowledgements as new |
| Wait for a wave after the decision to be saved | The leader may learn of that after the next has taken a commit (`expiry --without logged`). It is all that version 4 can do |
| Go by the bookmarks in a saved checkpoint | No new record, but crowded disks would wait for a checkpoint, which needs their room |
| **Log the decision** | Chosen. A few bytes for each checkpoint |

A node past its budget still deletes its own copy by the leader's word of the last second. That is one disk, and no other node follows it.

## Abandoned stripes
A checkpoint takes in only names that its own leader has under way. So that leader may condemn its other names at any time, and those of earlier terms once it has saved a wave.
The verdict has the same form as before, so nodes of 0.4.0 follow it. Reusing the stripes in the next try would save the writes, but a runner then plans other pages.
