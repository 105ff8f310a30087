# Telling all nodes of an overload

**The problem.** One node refused 97% of all writes, and the others said "Healthy". Only the refusing node counted, in its
driver, and it judged a span of 5 s only when a later write came. With 32 writers on one of three nodes, that node said
"refused 155 of 223 batches" while the other two listed no problem.

**The options.** None but the last was built.

| Option | Why not |
|---|---|
| The leader counts | Most refusals happen at a gateway or a shard's primary, so the leader never sees them |
| A field in each report, and one in the view's warnings | Messages may only gain variants. A changing count would also send a whole view to every node each second |
| The page asks every node | That is 1,000 requests, and the status and the metrics would still disagree |
| Every node reports its counts, and the leader adds them up | An idle or healthy cluster would pay for it. It would also hide one node that refuses all of its own writers |
| Only a node that refuses most batches reports | Chosen |

If the cluster refuses most batches, some node does, so the last option misses nothing. The leader sends one message of
fixed size down its tree each second. The news lapses after 3 s, so nothing has to withdraw it, and an election needs no care.

**What it costs.** The warning reaches all nodes within about 2 s of a majority of refusals in the last 5 s, and stays up to 4 s
after that has ended. At version 5 nothing is sent, and only the refusing node tells.

**A wrong guess.** Counting only `overloaded` misses the worst case. A batch that waits 3 s, or was sent twice, is answered with `unavailable`. Both count.
