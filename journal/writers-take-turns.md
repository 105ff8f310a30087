# Writers take turns

## The problem

Every place where writes wait was first come, first served, and refused whoever came when it was full. A writer that has just been answered asks
first, so one that was refused stayed refused. One holder with 200 connections kept another out for over 5 s, and a backlog delayed every alarm.

## Options

| Option | Verdict |
|---|---|
| a rate for each holder | an earlier attempt. It limits a holder that is alone |
| fair queueing by bytes, with a virtual clock | not built. Regions advance apart, so one clock would be dragged along by the fastest |
| turns by batch, for holders and then their writers, with small batches first | built |

A writer's batches keep their order, also to be refused. Otherwise an earlier copy could be saved after a later one got 429.

Small and large batches have rooms of their own, at the gateway and in each region. With one room, a single large batch fills it for all. Large ones keep half of a wave, so a flood of
small ones does not starve them. Waves are saved in order, so beside live writes only about 8 ms of large batches may be unsaved.

A gateway bundles batches, and a bundle is answered whole. It now bundles only those of one size, and keeps those apart that reach a slow region.

## Gateways and shards

These refuse at once and keep no queue to be fair in. They remember since when each writer has been refused, and count less of the load against it the longer that is: down to a third
after 2 s. A primary also puts such writers first. That replaced the valve's half for writers without a turn, which the primary's own refusals had undone.

## Results

| Case | Before, as recorded | After |
|---|---|---|
| one holder floods a real node: the other's longest write, and its reads | up to 11.6 s, and 4 s | 0.8 s without a refusal, and 0.3 s at the median (one run) |
| disks of 2 MB/s | 2 of 4 seeds fail | 0 of 3 |
| overloaded shards | 1 of 48 seeds fails | 0 of 6, with the one that had. That is too few to show the gain |
| a lone holder beside a reactor of 250 ms | | gets its whole load through, after a slow start |

Edits beside restarting followers with shards, and one huge gRPC read, are as they were.
