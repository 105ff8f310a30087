# The checkpoints that an edit waits for

## The problem
An edit holds the waves for one checkpoint. To keep that short, others come first, for as long as each takes a third less than the one before. On 150 machines with 4 million meters, an edit took 44 s:

| | Took, s | Wrote, MB | Why |
|---|---|---|---|
| first | 20.7 | 1,946, and 313 stripes | The load had changed every meter. 14 s went on writing, and 6 on naming the blobs and logging the tops |
| second | 7.7 | 103, and 56 stripes | No meter had changed. The first had left blobs and stripes mostly dead, and those are packed anew one checkpoint later |
| third | 3.7 | 19 | The same once more |
| fourth | 2.7 | 5 | Only the alarms' cells. Most of the time is their tops, at 1 MB a second through the log |
| the hold | 1.0, and 2.3 until it was saved | 5 | |

The causes of the second and third are read from the code and the counts.

## What changed
- A checkpoint that something waits for leaves the blobs that are mostly dead. It left the renewal before.
- After the first, an edit's checkpoints seal no stripes, as the hold's never did.
- Their tops go into the log four times as fast, as their names already did.
- In a large cluster they end once one has written under 64 KB for each member. Another would take as long.

By that table, an edit then needs the first, one short one and the hold. **That is about 25 s, and the target of 10 is missed:** the first writes what the load has changed.

| Not built | Why |
|---|---|
| Skip the second if no batch has reached a keyed cell | Time changes keys too, as at a month's end, and the hold would then write them |
| Name more than 16 MB of blobs in a block | It would save up to 4 s. But a repair fetches all that one block names |
| Name each cell's blobs as they come | The blobs of a checkpoint that is given up are swept, and no block may name those |
| An edit without a checkpoint | It is the only way to 10 s. A restart would have to replay through a change of the program |

## Saving only what an open day has gained
A checkpoint in a load rewrites 80 to 98% of the hot state. The plan was to halve that by saving only what was appended to each open day. One engine with 50,000 meters shows why it was not built:

| Hot bytes of a meter | |
|---|---|
| the dial, mostly its open day | 196 |
| bill, invoice, energy and price | 116 |
| three mappings | 101 |

On the 150 machines a day loads in 25 to 50 s, and a checkpoint comes every 50 to 150. So the open day that one checkpoint sees has been sealed by the next, and all of the new one is new. Appending would save nothing there.

It would help single readings, which cost 194 bytes each with a checkpoint for every reading. At most the dial's share of that could go. But meters that report every quarter of an hour change about 1% of the rows in 10 s, so those checkpoints are small anyway.
Fewer bytes in a load need open days to be left out of checkpoints, and their batches kept until they are sealed.
