# Repairing history lazily, by slot

## The problem
In version 5 a member's fragment is the one at its position in the roster. After any change of the members the positions differ, so the refill of one
newcomer gave *every* member a fragment of a new code, and nothing freed the old one. On 16 nodes each disk went 13, 23, 34, 44, 55 MiB over four replacements,
until writes were refused or a named sink lost its history. All of those bytes passed through the leader. In the simulator, that took a storm's p99 on 150 small machines from 128 to 890 ms.

## Options

| Option | Bytes written for one newcomer, of 150 with k = 38 | Verdict |
|---|---|---|
| a new code for all, at once (version 5) | 150 shares, and none freed | the loss |
| the same, and free the old code once the new one is covered | 150 shares, and twice the room meanwhile | not built. It deletes sound segments on each replacement, and [an earlier deletion of duplicates](bugs/refills-after-rot-filled-a-disk.md) lost history |
| a new code for all, lazily | 150 shares for 19 newcomers, so 8 | not built. The same deletions, less often |
| give the newcomer the index that the leaver had | 1 share | not built. A cluster that grows has no such index, and an absent member's is unknown |
| cut live blocks by slot, as stripes are | 1 share | not built. It changes every live path, and does nothing for the history that exists |
| **add to the code that the wave has** | 1 share, and 2 histories read for 19 newcomers | chosen |

Every code in use has k ≤ n/2. For those, the library's parity shard number i is the same however many shards are asked for: its high-rate and low-rate codes
agree when both counts round to the same power of two. `shards_for_slots_fit_those_for_positions` checks that. So a repair cuts shard n + slot. It fits the first fragments,
and no other member has it, whoever has come or gone. Nothing is stored twice, so nothing has to be freed.

A new code is still needed when the old one is too wide for a cluster that has shrunk, or costs twice as much in one that has grown. That is a *cut by slot*, with n = k. It depends on k alone,
so later repairs add to it too. A code that is too wide is freed as before, but now only once the members' synced stocks cover the new cut.

## The rule
Each member tells its *stock*: the runs of waves that it holds, by cut. A wave is covered while k + f members of each side hold one cut. A member that lacks only covered waves is a replica.
A wave is repaired once one more loss would take over half of its slack, so up to nine members repair at once, and 150 at the 19th. Waves after the floor need no count,
since each lost disk and each change of the members raises the floor before it is complete.

## Wrong guesses
- **A member that is down may count as a holder.** That keeps `can_lose` true, since such a member is no replica. But it lets a wiped node leave the minority on the strength of one that never had the wave. A member now counts with what it last told.
- **Whoever has a wave has the same code.** A block or blob is sent again in a narrower code when nodes go missing, and no node knows which was saved. A node that has got two notes the wave as *contested*.
  Such a wave is never called covered, and gets a cut by slot as soon as any member lacks it. It stays unnoticed only if no member that got both codes is left.
- **A tiny block can go whole in a cut by slot.** The index merges whole copies into their neighbours' extents, so the taker would never have told of the new cut, and the repair would have gone on for ever.
- **`may_lack` can go.** A stock has one k for each cut, the largest. Waves that were saved in a narrow code while many were away would then look uncovered, and the returning members would be no replicas. The node's own rule stays for those.

## Rot
The loss of a segment gave up all neighbours that might name its blobs, and the refill stored those again. Each summary now has the segment's *ties*: which stretches name blobs in which other segment.
Only those are given up. Deleting the neighbours afterwards was the other option, and is what lost history before.

## Numbers
Real processes, 16 nodes, six machines replaced at new addresses, one run each:

| MiB on an old member's disk after replacement | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 13 | 23 | 34 | 44 | 55 | writes refused | |
| now | 13 | 13 | 13 | 13 | 13 | 13 | 13 |

Every other newcomer was a replica with 2 MiB, and was filled together with the next one.

## On 150 machines
In [the first trial](where-the-time-goes.md) the repair was lazy as planned, but `can_lose` fell from 73 to 0 six times, for up to 43 s, and most nodes then failed `/readyz`.

Under load, a writer of blobs skips the members whose links are full, once the others make a quorum. Each blob is then on k + f disks, but a wave names dozens, and fewer members have them all. That does not count until the members change and the floor passes the wave.
Then every member that lacked *any* such wave stopped being a replica, and over a thousand waves that is everyone. The cause is from the code, and from the nodes' `missing_history`, which named other waves on each.

| Option | Verdict |
|---|---|
| Count coverage for each blob | Exact, but a stock would grow from a few runs to a bit for each blob |
| Skip nobody | One slow link would pile up a whole state on each writer |
| Work `can_lose` out from the holders, apart from the replicas | A new field in the view, and two notions of safety |
| **Take only as many off the replicas as a wave is short of holders** | Chosen. The same few, who lack most, stand for all waves |

A member that may have *lost* a wave is always taken off, as before, or its loss would leave the minority while an innocent one stood in for it. So a stock now tells from which wave its disk is sound.
In a unit test, 150 members miss eight waves in turn, each two short. That left no replica before, and leaves at least 144 now.

## `can_lose` was too high, in three ways
**Just after a join** it failed the audit in 19 of 120 seeds of `can-lose-just-after-a-join`. The guess was that the leader believed `may_lack` from stocks of before the change.
Judging that by the leader's own roster left 18 failures. The cause was another: the change ended in the instant that its checkpoint was saved, and stocks reach a checkpoint a round trip later.
Nobody had told of the last waves, and whoever had not told was excused. Now waves are judged only once the members have had time to tell, and no change ends before that judgement has gone out.

**A blob is older than the block that names it.** A node that lost its disk in between took the wave for one that it had merely missed. It is now sound only from the next checkpoint on. That was found by reading.

**A node that had missed a blob, and then got the wave in a new cut, claimed the first cut too** (seed 1008). Its list of missed blobs knew no cuts. It now notes such waves, and its summaries keep them.

Seed 700003666 was the audit's own error: a heartbeat to a few nodes had let them delete history before the leader's own node heard of that. Seed 600000266 passes on the program that we had, so its cause is unknown.

## And too low
- A new leader counted only those that had promised, which is a bare majority. The last leader's word now stands for the others, if it is under a second old and that leader had led for two.
  On 70 simulated nodes, `can_lose` was 0 for half a second after the election, and now stays 33.
- Whether a member had merely missed a wave was judged by its *first* gap, so one old gap spoiled all. It is now judged wave by wave.
- Each election, and all of a joint roster, made every gap look like a loss. On 150 machines that took `can_lose` to between 0 and 10 during checkpoints. Now only a new run does, and the waves from before the joint roster.

The last was not measured on real machines. Without a leader, `can_lose` is still 0.

## A judgement that grew with the history
With 32 days on 150 machines, alarms waited up to 31 s in each replacement at a new address. The leader had no idle time, and a profile gave `Coverage::new` with its maps over a third of its core.
Under load every member misses some waves, so nearly each wave is a span of its own, and a judgement took 40 to 50 ms after five minutes. Stocks are taken in every 400 ms, but in every tick while a change waits. Runs of four days had never shown it.

The times are for 150 members and 30,000 waves, of which each member lacks one in twenty. They are single runs of a test build with its assertions, on a crowded machine.

| Option | A few stocks change | All 150 change | Verdict |
|---|---|---|---|
| Judge all, as before | 287 ms | 287 ms | |
| Keep the gap of 400 ms during a change | | | Not built. Each judgement still stalls the leader, and grows |
| Judge on another thread | | | Not built. The machine has one core, and a late judgement would be of an old roster |
| Chapters of 256 waves, judged again where a stock differs | 2.2 ms | 95 ms | Finding the differences sorted all edges |
| **The same, with the runs compared in one pass** | 1.6 ms | 21 ms | Chosen |

A verdict on a node, or a new roster, still has all chapters judged. For that, a wave with plenty of holders is now passed by its counts alone, and debug builds assert that the full rule agrees. That step's own gain was not measured.
