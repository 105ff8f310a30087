# A node outlived `up`, and the next `up` took it for its own

**Found by** a model tester as a newcomer, in the tutorial's last steps.

**How it showed.** A node that was brought back with its `command` ran on after Ctrl-C. The same `up` then said `ready`, and that its own node had ended.

**Cause.** Only children of `up` end with it, and any answer at a node's address counted as that node's.

**Fix.** The `command` names the cluster's folder, which `up` keeps locked. A node that finds it locked ends when the lock does. Naming the process instead would have spoilt the
command for use after `up` has gone. `up` also refuses to start a node whose address still answers after 5 s.

**Tests.** `a_node_that_is_brought_back_by_hand_ends_with_up_and_no_other_is_taken_for_it`, and `tests/finds/newcomer/tutorial_leaves_a_node_running.py`.
