# Checkpoints in turns, or all at once

## The problem

On 150 small machines with 4 million meters, a checkpoint of 2.8 GB took 30 to 40 s. An edit waits for several, and a replacement for three, which took 170 s.

The arithmetic agrees. A node has one blob of 1 MB under way, which takes about 250 ms to reach a quorum of 112. So a cell of 27 MB takes 7 s, and 110 cells in 19 turns take 40.

## The choice

**Whoever waits gets all at once.** An edit, an export or a change of the members ends the turns, also those of a checkpoint that is under way. In the simulator, a checkpoint of 17 states took 0.15 s in place of 1.3.

Without turns, the fullest node sets the time. The first runner to speak used to write, so a node with two runners often wrote both states, one after the other. The leader now deals the heavy states out so that each node writes one.
That is done only from 64 nodes up. On 40 nodes it chose runners in far sites over their near twins, and an edit's hold took 291 ms in place of 120.

**Routine checkpoints still take turns,** unless `nodes_per_checkpoint_turn` is 1. Both ways were simulated, on one seed: 150 small machines with [live nodes](live-nodes.md), the storm,
600,000 readings a second, and 16 s around one checkpoint of 348 MB in blobs of 256 kB.

| | The checkpoint | Alarms' p99 | their longest wait | Readings a second | their p99 |
|---|---|---|---|---|---|
| turns | 10.4 s | 158 ms | 270 ms | 353,000 | 8.1 s |
| all at once | 7.0 s | 332 ms | 392 ms | 602,000 | 3.5 s |

So turns still protect alarms, and stay the default. They therefore still age the checkpoint that a restart of all nodes replays from.

The comparison should be made again. It used a prototype of the express lane, in which late keyed cells lengthened every wave, to 108 ms with all at once. The real lane no longer lets them.
In both runs most writers were called slow, and the cell that gathers all keys fell over a second behind, and frames were missed. That was not traced.

## On real machines
In a load of 4 million meters, checkpoints took up to 70 s, and were 155 s old when the leader stopped. So we tried ending the turns after 3 s, two blobs under way on each writer, and a rest no longer than the checkpoint.
One run each on 150 machines, with other changes between the programs:

| | Turns, one blob | All at once after 3 s, two blobs |
|---|---|---|
| a checkpoint of 2.4 GB | 70 s, every 95 to 160 | 18 to 29 s, back to back |
| two sites are cut off: the alarms' longest wait | 5.9 s | 3.2 s |
| the edit of 4 million invoices | 57 s | 26 s |
| alarms' longest wait in each second, outside and inside the burst | | 150 to 220, and 400 to 600 ms |
| `day`, readings a second | 5.5 million | **3.9 million** |
| on the disks after it | 55 GB | **156 GB** |

Bills were 3 to 5 s old in each burst, so the turns and the long rest are back, and only the second blob stays. With that mix, in one run, such a checkpoint took 31 to 36 s, and the alarms and the bulk rate were back where they had been.
After a power cut in that load, a leader was elected in 2.5 s, but alarms stood for 36, where the target is 8. All cells fetched and replayed from a checkpoint that was 95 s old, and the leader refused the storm meanwhile.

The blobs took about 10 s of those 25. By arithmetic, 9 more went on *naming* them, at 256 MB a second, and that is now four times as fast when something waits.

**No timing can give both young checkpoints and few bytes,** since each rewrites 2.4 GB of a state of 2.9, coded four times. In that load, checkpoints are most of what is logged: 280 to 380 MB a second while one runs, and 50 to 110 between.
The next steps are to write only a key's changed words, and to checkpoint the small cells of alarms on their own.

## Why the nodes wrote eight times what they kept

They did not. The 830 GB for folders of 106 GB were most likely the kernel's count for each process. A later run read the devices' counts: 276 GB for 111 GB of log, in 6.8 million syncs.

A small append writes [zeros ahead](zeros-ahead-of-the-log.md), and a recent kernel keeps those in folios of up to 256 kB. Each later append dirties the whole folio again and is counted as that, though only its own blocks are written.
These are the bytes written for each byte appended, on ext4 with a journal, in one run of 300 synced appends:

| Append | As today: counted | at the device | Without zeros: counted | at the device |
|---|---|---|---|---|
| 1.5 kB | 30.6 | 5.4 | 3.7 | 14.8 |
| 6 kB | 12.4 | 2.8 | 1.7 | 5.4 |
| 16 kB, the mean of that run | 6.1 | 2.3 | 1.2 | 2.5 |
| 30 kB | 3.9 | 2.2 | 1.1 | 1.9 |
| 45 kB, which gets no zeros | 1.1 | 1.6 | 1.1 | 1.6 |

So the real cost is the number of syncs: each pays either its zeros or the file system's journal. [Blobs now share the next block's sync](live-nodes.md), which takes a node from 113 syncs a second to one for each wave, or about 41.
By this table that makes 1.6 of the 2.3. It does not halve it.

Two changes would make the count true, and neither saves a byte at the device, so both were left out.

- Zeros written a page at a time gave a count of 2.2 at 16 kB, and took a fifth to a half more processor time.
- Dropping the zeros from the cache gave the same count, but an append that ends within a new block must then read it first.

On the real machines the devices wrote 2.1 times the log even during checkpoints, when the mean append was 60 kB. One cause is that a small append at the file's end writes zeros, which large ones then overwrite.
So zeros now go by the running mean too. A script played both rules on ext4, with 400 appends of log-normal sizes, once each:

| Mean append | Bytes at the device for each, before | Now |
|---|---|---|
| 3 kB | 3.33 | 3.33 |
| 15 kB | 2.23 | 2.27 |
| 60 kB | 1.67 | 1.41 |

That saves a sixth during checkpoints, and nothing between them. The bytes are not halved.
