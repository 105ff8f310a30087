# Anchors, and coming back without an operator

## The problem
A disk that was rolled back looks valid, so the release trusted no restarted node. That had two bad ends.

- **It stalled too often.** Three nodes with one dead stopped for good when another restarted for a tenth of a second. So did
  150 after a power cut from which 149 returned. Without its operator, 465 of the simulator's 2,000 seeds never recovered.
- **It still forked.** An old copy holds an old roster. If its members are mostly old or empty too, they elect one of their
  own (`wipe-plus-rollback`, `old-founder-gains-a-node`). Eras were only counted, so a stray that changed its members twice
  outranked the real cluster (`stray-roster-captures-the-majority`). And a truthful vouch let restarted nodes count while a
  rival that nobody heard held promises that one of them had forgotten (`vouch-unheard-rival`).

No rule can do better from the folder alone. So a node must know more.

## The rules
The counting is in `core/src/types/rules.rs` and `chain.rs`, which the model calls.

**1. Anchors.** An anchor lies outside the folder. It names the cluster, the node, its run, the end of its roster's chain, and
the length and hash of the newest segment and of each that an election may need. An append goes: sync, anchor, answer.

| anchor | written | outlasts | can |
|---|---|---|---|
| in memory (tmpfs, tied to the boot) | with every append | the process | verify or convict |
| on disk | with a run's first append, with each change of the sides and each joint roster, and every 1 to 3 s | a power cut | convict |

A folder that lacks something that an anchor names is *damaged*, like an empty one. If the anchor has outgrown the folder's
roster, that roster is dropped, and the node hears nobody whom the anchor has outgrown. A folder with all that the anchor in
memory names, and no unreadable record that matters, is *verified*. Any other is *unverified*.

While a node is damaged, its anchors keep naming the latest roster that it ever synced. To a candidate whose roster is earlier and
has other sides, it counts as silent. [model-checking.md](model-checking.md) has the fork that showed the need.

**2. A verified run continues the last.** It keeps the high 40 bits of its incarnation, and quorums compare only those. So to
the log it is a process that was paused: it has the standing that it had, be it voter, witness or returning. If the roster
lists any other run, it is no voter. That is safe because a node tells nobody of a promise or a piece before the anchor names it.

**3. The inequality.** With N members, f = ⌊(N−1)/2⌋ and r = `old_images_max` (by default f: see [why](bugs/old-images-lose-a-write.md)),

    doubt = silent + damaged + min(r, unverified, max(0, f − damaged)) ≤ f

Voters and nodes that an operator vouches for are in none of the terms. *Doubt* is the most members whose pieces and promises
the candidate can have missed. A saved block is on k + f members, so k of its pieces are in the promises, and a lower term can
no longer find N − f members. In a joint roster the old side must pass this. The new side needs a majority of answers, and
`doubt < N − f`: all that was saved so far is on the old side too, and a block saved under the next roster would have left that
roster with someone who is not in doubt.

**4. The fence.** An election has one of three mandates.

| mandate | who answered | restarted promisers become |
|---|---|---|
| `Voters` | a majority of voters | returning: nothing of them counts until a checkpoint |
| `Everyone` | all, in the runs that the probe saw | witnesses at once: a rival would be among them |
| `Most` | enough for the inequality, after 200 ms more for stragglers if the candidate has just started | witnesses after the fence |

With `Most`, a silent rival of a higher term may hold promises that a rolled-back node has forgotten. If that node's syncs
counted, the rival could later win with the old promise and miss the block. So the candidate first sends the roster
`(term, 0)`, which lists the new runs as returning. It leads, with `(term, 1)`, once those who have synced that roster pass the
inequality by themselves. Then at most f members can lack it. Each quorum of the rival's has a member that had not promised it
before the fence, so it learns the roster, in which the old promises are no voters'. Only runs that the fence names become
witnesses: a promise that comes later may be from the very node that the rival counts on. Any witness in any roster is thus
behind a fence, and a later leader may keep it.

**5. The chain.** Each change of the sides adds a hash to the roster. A change waits until the one before is settled, so all but
the last link are settled, and all rosters of one history agree on those. Packets carry the last two hashes. A node that lacks a
settled link of another's is *outgrown*: the two ignore each other, and it is sent the roster. If each has a settled link that the
other lacks, they are a *fork*, and neither ever adopts the other's roster. The side that began later halts.

**6. Founding.** `--found` does nothing on a node with an anchor or a segment, however empty, and a founder gives way to a node
whose anchor says that it was a member. Only `--restore` passes over anchors.

**7. Changes of membership.** An eviction is called off if the node is back when the joint roster is settled. A newcomer that
would turn a bare majority into a larger bare majority (two of three into three of four) waits as a learner, and after 10 s takes
the dead member's place in one joint change.

## What it gives up
- From 10 nodes on: if more than r machines (59 of 150) go back to old images, anchors and all, while others are silent, and
  together they are a majority, writes can be lost where the release stalled. `old_images_max` set to f restores the old rule.
- Under 10 nodes r is f, so a power cut that leaves a machine dead still needs an operator.
- A copy escapes if its anchors go back with it, or if power is lost and it is younger than the anchor on disk. Escaped copies,
  together with disks that were emptied along with their anchors, must be a minority of the roster in the copy and of each since. Otherwise they can
  run as a cluster of their own, whose writes are lost. They cannot harm the real one, unless they get 256 changes ahead of it.
- A snapshot of a running machine's memory takes the process back too. Nothing here, or in the release, can notice that.
- Whoever restores a lone node's folder on purpose must now say so, with `recover --vouch --accept-loss`.

## Options that were not built
| option | why not |
|---|---|
| One unsynced anchor beside the folder, tied to the boot | It needs no tmpfs, but a copy of the parent folder takes it along, and it would then *verify* an old copy |
| A verified run keeps its whole incarnation | Tickets and heads rely on each run being new, to keep a refusal true |
| A verified run names the run before it | After two quick restarts the roster may list any of them |
| The fence as a condition on the first saved block | Its roster would hold witnesses that are not yet fenced, and every later leader would have to know that |
| Calling off an eviction before the joint roster is settled | A node may hold the next roster from an earlier leader, and with two leavers its quorum need not meet the old side's |
| The anchor on disk written in the background | A change of the sides could then rest on nodes that can still forget it |

## What the tests showed
- On real processes under load, with one node dead, writes went on 76 ms and 625 ms after the restart, in the two cases of three and five nodes
  (one run each, on a busy machine; on two cores 47 to 614 ms in six runs). The longer is the 600 ms for which a starting node listens, or the like for which a leader that has resigned holds back.
- The simulator finds each planted bug early: a folder verified whatever it holds, an anchor in memory that lags, an anchor on disk that is
  ignored, and a missing fence.
- A missing fence was by far the hardest. The whole story must fit into the 600 ms for which the first candidate waits. Several versions of the drawn
  faults never found it: a fault that an event sets off comes after that step's packets have left, the wrong node bid first, and the transport
  went around single cuts. The last version finds it in 6 of the 42 seeds in a thousand that draw it.
- An operator still acts in about one drawn seed in six, since most have under 10 nodes and lose power often.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md).

An old copy of a data folder looks valid, so each node notes in its anchors how far it has got. An append is synced, then noted in the anchor in memory, and only then acknowledged.
The anchor on disk, which outlasts a power cut, is written every few seconds and at each change of the members. Each start of a process is a new *run*, in one of three states:

| State | When | Effect |
|---|---|---|
| verified | its folder has everything that the anchor in memory names | it counts as if it had only paused |
| damaged | its folder is behind either anchor, or is from before the machine was emptied or rolled back | no quorum rests on it until it has caught up. Until then, its anchor keeps what it found, to judge the next folder by |
| unverified | otherwise, as after a reboot | it counts within the limit of `old_images_max` |

To found a cluster, the founder has a majority sync an *invitation*, then syncs the first blocks itself, and only then announces the roster. Until the second checkpoint,
an invited node that has missed the roster is unverified, and not damaged. So a power cut at any moment leaves either a founding that starts again or a cluster that can elect a leader.

## Wrong guesses
- We thought that an anchor need only refuse rosters that it has outgrown, two changes back. The model showed that one change is enough for a fork,
  if the node that synced it is wiped. So a damaged node counts as silent for a candidate that lacks its change.
- We thought that the wait for stragglers only cost its 200 ms. It also made all candidates ready at the same moment, after their turns had run
  out. With syncs of 250 to 450 ms, 70 nodes took three rounds. Those behind a better rival now wait again, by what their own last sync took, and it takes one.
- Seed 27077228 reads as if admitting a node had lowered how many can be lost. It was none before and none after. What grew was the number of
  nodes whose loss stalls the cluster, so the rule is about that.
- Seed 10821913 reads as a reason to call evictions off, but there was no leader to do so. What frees it is the weaker test for the new side.

## A long log on small machines
The first real power cut, of 150 one-core machines in the storm with 149 coming back, lost nothing but took 19 s and four failed rounds to elect a leader. The simulator had
passed it at 100 updates a second, and failed the same way once it was given the storm.

A keeper spares the others from sending fragments by telling them which saved blocks it has. It learned what was saved from the leader's heartbeats, so after a restart it knew
nothing. Every candidate then fetched 1.5 MB from each of 149 nodes, 220 MB on a core that takes in 50 MB a second, with 0.6 s allowed.

| option | |
|---|---|
| fetch from one keeper that the probe has found | not built: that node's rival blocks would need filtering, which is a new safety argument |
| **read it from the blocks.** Each names the last saved wave and its parent's term, so a keeper's last block proves its ancestors saved | built. Keepers bid first, and the others wait a quarter of their fetching time and are allowed all of it |

In the simulator the election then ends 1.2 to 1.3 s after the start, in one round. Outputs take over 2 s more there, since one small leader sends every node the graph and every runner its state.
On 150 real machines the election then ended 1.3 s after the last start, and reads were answered after 2.3 s.
