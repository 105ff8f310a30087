# A register that was added for a moved meter billed twice, and two fixes stalled large graphs

**Found by** a model tester of the fixes.

| Script in `tests/finds/changes` | How it showed | Cause | Fix |
|---|---|---|---|
| `meter_moved_to_a_new_register_bills_twice` | One edit took a meter from a register and added another for it. One step was lost, and a late reading made the new one count all since then. 0.2.0 does so too | Only a register that was there before went on from a source's last readings | A new one does too, if another has lost that source. The leader gets the source's state to start it |
| `edit_under_many_alarms_stalls_the_cluster` | A retune under 70,000 alarms held writes for 4.4 s | The check of alarms behind state went through all alarms for each reactor | It searches them in order |
| `corrections_after_a_move_stall_an_energy` | Corrections of 20,000 moved registers stalled all outputs for 10 s | Each input with a correction was compared with all others | They are counted once. The `changes()` of one input in a user's kind had the same flaw, and now has an index |

**Cost.** An edit that adds such a register moves the state of its sources to the leader.
