# One allowance for all gateways

## The problem

`scenarios/lanes/sudden-storm.toml` offers 32 nodes three times what their leader can carry, at once. 0.6.0 had 16 and 27 elections on two seeds, lent no writer, and did not recover in 60 s.
[The gateways' shares](a-crowd-at-the-gateways.md) did not help. They began at 200 nodes, came to 16 MiB together, and were no limit: a gateway sent all that it held as soon as the leader had answered.

Nothing measured what the leader can carry. A wave could always have 256 KiB, which took that leader 0.8 s to send. And the shards failed in the same way under four times that storm, also with `ingest_shards`: 7 elections, and 459 runners started.

## What was built

| Where | Rule | It replaces |
|---|---|---|
| the leader | Its own lane has an allowance of unsaved bytes, and a wave takes a third. That starts at 256 KiB with all copies, or 8 KiB for each member. It rises to what a save has shown to fit in 100 ms beyond the quickest | the fixed least sizes of a wave and of what is unsaved, as long as they are unproven |
| the leader | It is overloaded if waves leave batches over for 150 ms, the allowance does not grow, and the backlog does. Waits for disks or distance do not count. For 2 s it then lends all but an eighth of what it carried | a link that is full for 750 ms |
| a gateway | Its share is 128 KiB over the members, or twice what the leader has lately answered, or what the leader grants. It holds the rest by writer, and asks about all those writers in one question | the shares past 200 nodes, their rates, and the question before a batch of 32 KiB |
| a gateway | A batch leaves only through the admission of its way, and waits for up to 300 ms for that | redirected batches that passed none, and refusals at once |
| a gateway | A primary's refusal halves the valve of that lane. All valves together keep 64 KiB open | 16 KiB for each, and valves that closed only after a second |
| a gateway | While answers show a crowd, it asks its clients to wait, as it does in an election | copies to other gateways after 250 ms |
| a primary | A blob has as many small batches as the node has sent in 25 ms. Each region has a gauge, as on the leader | |
| the leader | Late timers of crowded primaries, and slow links to them, are no symptoms | |

Hand-overs carry up to 64 receipts each, so they too are counted against the allowance.

## Measurements

All are simulated. Waits are p50, p99 and the longest, in ms, and each row has the changes above it.

| `sudden-storm` | Waits | Elections |
|---|---|---|
| 0.6.0 | no recovery | 16, 27 |
| the allowance, true shares, and timed blobs | 1,364, 4,745, 6,485 and 2,138, 5,254, 6,849 | 0, 1 |
| half the first allowance, lending for 2 s, no grants meanwhile, and clients that wait | 46, 629, 812 on one seed; 441, 5,398, 7,077 and a failure on two others | 0, 1, 2 |
| load is no symptom | 47, 565, 708 and 45, 676, 1,009 | 0 |
| the first shares come to 128 KiB, and not 512 | 47, 567, 683 and 44, 556, 639 | 0 |
| **for comparison: hashed to 4 shards from the start** | 42, 131, 236 | 0 |

| `the-leaders-link-is-full` | Waits | The alarm writer's p99 |
|---|---|---|
| 0.6.0 | 34, 1,609, 1,859 | 762 |
| now, on three seeds | 24 to 29, 347 to 386, 476 to 620 | 204 to 233 |
| hashed from the start, by [an earlier run](express-lane.md#measurements) | 27, 110 | 110 |

Offered 480,000 updates a second for 5 s, the 32 nodes served about 110,000 a second until the backlog was gone, and outputs followed their receipts within 212 ms.

**Lending against `ingest_shards`.** Hashed writers have no first half second, so their p99 in a sudden storm is a quarter. But each of their writes takes a second save, always: on 150 nodes [the alarms' p99 is 509 ms against 125](express-lane.md#measurements).
Both keep the 2 s now, so lending stays the default. To hash by default and borrow the live writers was not built: it would need a new hand-over and its model, to gain that half second.

## What failed, and wrong guesses

- **Lending once.** A writer of this storm sends four batches a second, so the leader had seen half of them when it was overloaded. The rest kept it just short of overloaded for good, with turns of 100 ms.
- **Counting `Moved` as an answer.** Shares then grew while nothing was carried, and clients that moved to other gateways sent their whole windows there. In `a-storm-begins-at-many-gateways` the leader sent 2,959 batches back, and now 106. That also has the clients that wait.
- **The shards had been taken to be sound.** A full primary delays its acknowledgements by 20 ms, so its gateways reported poor links. That narrowed the code, which doubled the primary's work. It was then called slow, and so was each successor.
- **A backlog that must grow by half of what is carried.** A link with 1.4 times its load never showed that, and the p99 of `the-leaders-link-is-full` was 957 ms. It is a quarter now.
- **Recalls of 256 writers at once** set off 9 to 13 elections after the overload had ended.
- **A gauge at the primary that aims at its quickest passage** was not built. A primary hears only of the last of all cells, which is late now and then for no load. So it aims at a fixed time for the distance.

## What it costs

- A leader's first burst takes a few more round trips, until its allowance has grown. A gateway that is not the leader's has one more for a burst beyond its share, if it has had no grant for a minute.
- A refusal comes up to 300 ms later.
- At version 6, gateways have no shares and ask nothing first, so the first batches of a bulk load pass through the leader once.

## Left open

- In the fourfold overload, three of four batches that reach a primary are still refused there, which takes about a seventh of its time. A valve cannot tell the queue that other gateways make from distance.
- A cluster without shards has the leader's allowance, but no shares.
