# Opening version 6

## The problem
A release speaks two versions, so 0.6.0 drops version 4. Its folders must still open, and are raised at once, as those of version 3 are.

A node speaks a version only once it knows that the raise is saved. So members take a packet of a later version as proof, and one that is too old ends itself.
A 0.6.0 node that opened a folder of format 4 and spoke version 5 would therefore end **every** node of a running 0.4.0 cluster. One skipped release on one machine would stop the grid. This was found by reading, and never built.

## Options

| | |
|---|---|
| Refuse format 4, as the check of versions did | Breaks the promise that stored data opens in every later release |
| Go on saying 4, without its gates | Old nodes would act on messages that they cannot read |
| **State no version until a leader is followed, and write records of format 4 until then** | Old nodes turn it away, and it ends as too new when it hears one. Its folder is still the old release's |

`operator/one_node_skips_a_release` shows that on the real 0.4.0.

## What went
Eleven gates on version 5, and `check_lasting`. The rules of version 4 stay, since history is replayed.

An empty node of 0.5.0 begins at version 4, which 0.6.0 cannot read. The refusal tells it the cluster's version, and it then joins. It costs one needless `version_refused` in a log. The test of upgrades wipes such a node.

## The simulator
It rehearsed only the raise to a made-up next version, which changes no rule of the core. So the real seams between versions 5 and 6 were checked only by one run on real processes. It now plays both raises under each drawn scenario.
