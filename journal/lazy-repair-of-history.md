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

## Open: `can_lose` just after a join
`scenarios/open/can-lose-just-after-a-join.toml` fails the audit in 19 of 120 seeds, and did so before the express lane too. A blob is saved while the newcomers are learners, and a later block names it, so they have the block without the blob.
They notice that. But until their role is full, `may_lack` takes it for a wave that they merely missed. In the instant that the change ends, the leader still has their earlier stocks, and excuses them.
That is from the code and one log. How long it lasts was not measured, since a run ends at its first violation. The leader should judge `may_lack` by its own roster, and believe no stock from before the change.
