# A long log in an election

## The problem
On 150 machines in a bulk load, a plain stop of the leader left no leader for over two minutes. The checkpoint was 6,000 waves old, and the heir had been cut off for some of those.
Each promise brought its node's fragments of every block that the candidate lacked. Small blocks are coded for the nearest nodes, with a *k* of about 6, and beside a bare majority all get whole copies.
So a bid pulled 600 to 850 MB into one core, ran out of time, and left those bytes to hold up the next.

## Options

| Option | Verdict |
|---|---|
| Younger checkpoints | [Tried](checkpoints-all-at-once.md#on-real-machines). They cost half of the bulk rate, and only shrink the problem |
| Keepers fill their gaps while they follow | Not built. It does nothing once the keepers are lost |
| Lead first, and fetch later | Not built. A leader needs those blocks for the writers' receipts before it takes a write |
| **Promises bring only the last waves, and a few nodes the rest** | Chosen |

Of a saved wave, the block with the highest ballot among a quorum's fragments is the saved one. It names its parent's term, and so on back to the checkpoint. So earlier waves need no quorum, only *k* fragments of a known block.
The candidate asks a keeper, and then ever more of the nearest nodes, for 512 waves at a time. It asks by repeating its request for the promise with another list of waves, so no message changed and nodes of 0.5.0 answer too.
Each round extends the bid, and the voters' wait for it.

If the first wave is not known to be saved, or all lack a wave, the next bid asks as before. So do bids that would get under 8 MB, which spares them a round trip.

## Numbers
Simulated, one seed each, with all keepers destroyed and a log of about 2 s (`scenarios/cases/long-log-without-keepers.toml`):

| From the pledge to the election | Before | After |
|---|---|---|
| 70 nodes | 164 ms | 68 ms |
| 150 nodes | 146 ms | 69 ms |

On the real machines, the next such stop elected in 50 ms. That run had a checkpoint under a minute old and no cut before it, so it does not repeat the failure.
With blobs of 200 bytes, 61 of 120 drawn seeds on 12 nodes took the new way. None lost anything. One was 0.2 s late beside five nodes that lost 70% of their packets, and the fetch took 31 ms of that.

## A candidate that was cut off
It knew of no recent wave, so it took the log for short, and still got all later waves from everyone. From version 7, each answer to a probe comes with the last wave that its node takes for saved, and the mean size of a block.

| Option | Verdict |
|---|---|
| Ask for empty promises first, which bring `saved` | Not built. It needs no new message, but costs a round trip while the voters are bound |
| Take the highest wave that anyone tells | Its teller may promise late or never, and the bid then fails for want of a proof |
| **Take the least of those within 64 waves of the highest** | Chosen. Any promise of a node that followed to the end proves it |

The told wave only decides what is asked of whom. The proof that it is saved still comes from the promises, so the model is unchanged. Each answer has about ten bytes more.

`scenarios/cases/a-cut-off-node-wins.toml` makes such a node win. In four seeds of four it had the log sent with every promise before, and now asks a few nodes. On those quick links the election takes 1 to 2 ms longer.
