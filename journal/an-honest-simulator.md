# An honest simulator

## The problem
100,000 seeds passed on a release that stopped for good when one node of three was dead and another restarted. The checker asked the nodes whether
their votes counted, and demanded nothing while too few said so. An operator who knew which disks were honest then vouched for them. Any fault on a node
took it out of the majority, be it a loss of 2%. A hanging reactor waived everything. Only the two ends of a broken link that suited the leader were judged.

## Measuring it first
The world is sampled every 100 ms. A sample has a *majority* if some node reaches a working majority that has its disks, whether or not they can prove
it. It is *enforced* if it lies in a spell of 2 s for which the first sink was owed its frames. That is stricter than "the clock was running": a clock
that keeps starting anew can fail nothing.

| rule | seeds | enforced | under faults | seeds with an operator |
|---|---|---|---|---|
| the old one, on the old restart rule | 0..2000 | 83.3% | 70.7% | 27% |
| from the world's facts, on the old restart rule | 0..2000 | 88.6% | 78.7% | 24% |
| with anchors | 0..800 | 89.6% | 81.8% | 20% |
| with slow replays drawn, and excused for as long as they ran | 0..600 | 87.7% | 80.3% | 21% |
| those no longer excused, and an operator who acts after 2 s | 0..800 | 88.5% | 80.7% | 21% |
| **a change of the measure:** majorities of under 2 s left out | 0..500 | 90.3% | 81.6% | 20% |
| with the new transport, and harder draws | 0..1000 | 89.2% | 79.9% | 19% |
| one member that reaches enough, in place of members that all reach each other | 0..800 | 90.6% | 83.9% | 19% |
| any majority, in place of the same one throughout | 0..2000 | 92.2% | 86.2% | 19% |

The node and the draws changed between the rows, so they show a trend and no more. The change of the measure is worth about 1.8 points. I made it because
a majority that lasts for under 2 s promises nothing, and the enforced part had been filtered in that way from the start.

What is left, of the time with a majority in 800 seeds: 4.6% in which the restart rule needs an operator or an absent node, 0.6% in which a reactor is
given longer, 0.2% in which nodes join or leave, and the short spells between those. Nineteen seeds in twenty have under ten nodes, where a power cut
beside a silent node needs an operator by design, and the draws aim at exactly that. So 19% says more about the draws than about a real cluster.

## Choices
**A node's word may only add to its duties.** When a lost disk is whole again is no fact of the world. A timer alone, of 5 s, would leave those seconds
unjudged. The node's word alone lets it stay silent. The earlier of the two does neither. The timer began at 3 s, and failed seeds in which a stuck
reactor held up the checkpoint that readmits a node.

**Who the members are** is the cluster's decision too. A node that may be joining or leaving is counted only where it does harm: the rule must hold with
none of them, and with all of those that are unwell. My first version let them help, and demanded service of learners that had never been admitted.

**Whole connection, or one hub.** I expected that a star of links, or majorities that take turns, would be too much to ask, and wrote a search for
cliques and a rule that the majority must stay the same for the whole 2 s. With detours in the transport, no seed needed either, and both are deleted.
The commit "Decide what is owed from the facts of the simulated world" has them. Majorities that alternate faster than an election must stall any system,
so a large sweep may yet find a seed that needs the second back.

**Clients that stay.** The old first sink was led to a random good node, so a node cut from the leader was never asked. It now goes to the node
that has the hardest time, and the first writer counts only its own acknowledgements.

**The operator** used to drain absent members too, to free a sink that waited for their history. That wait is documented, so the run now ends with it.

## What it found
- A leader counted members whose disks hung, itself among them. It stayed in office for good, while a returned node waited for a saved wave, and
  vouching changed nothing. It now resigns (`stalled-leader-beside-a-vouched-node`).
- A cell that had lost its runners went to the emptiest nodes, which are those that have just restarted, and waited up to 10 s for a slow replay there
  while other nodes idled. Now it avoids nodes that do not vote yet, and moves off a runner that is given longer (`slow-replay-on-a-minority`: 20 of 24 seeds
  failed with one such move, and none with four). With no limit on the moves, a reactor that hung everywhere never ran out of time.

## What is still excused
A cell runs a wave as a whole. So a reactor that is given longer than the default second holds up signals that do not depend on it, and nothing is owed
meanwhile. The cluster gives it longer only if the settings say so, or if a client may have seen the wave. Within the first second, only its dependents are excused.

I thought of letting a sink's node compute its own signals from the log meanwhile, as a replay does. But that would emit waves which no runner has
released, and a quarantine relies on knowing that those are unseen. It was not built.

## What still fails
If nearly half of a large cluster restarts unnoticed on machines that replay slowly, a cell may try several of them in turn, at half a second each. With 12 of 26,
10 of 160 seeds miss the 2 s. Their anchors verify those nodes, so they vote at once, and the placement does not know that they are new.
