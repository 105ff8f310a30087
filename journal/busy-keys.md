# Pulling a busy key in batches

## The problem
A late price, a mapping, an edit or a read of a series gathered all of one key's amounts into one list, and made a piece of each that fitted no column of prices.
With 5 million readings in 3 MB of state, each runner took 1.9 GB. Its successor ran the same wave, so five nodes with 1 GB each died in turn, 97 times in a minute.

## Options
Only the last two were built. The others were rejected by reading.

| | outcome |
|---|---|
| pull by windows of time | a window's edge cuts an amount in two, and a reader that rounds each must get back the very one that it had. No length of time bounds the count either |
| spread the work over waves | the bill would be wrong in between |
| make pieces one at a time | kept, since it changes no order and so holds under version 5 too. It does nothing for undated amounts or groups, which are pieces from the start |
| **hand on batches** | chosen: each step of a pull passes its batch on once that has 4,096 amounts |

Three more things were needed.
- A bill told two pieces for each undated amount that it priced anew. They are now summed like dated ones, as a group already did, or by wave if the clocks were set back.
- A first price listed every amount that had waited. They now go straight into their sums.
- A total that divides works back from its last numerator. It first adds all terms up, and then divides them in slices of time that the batches' ends give.

## Numbers
One run each, on five nodes that shared three cores of a busy machine, in a build with little optimisation. The bills were right, and no node was killed.

| One key has | the largest node's peak | until the bill or the series |
|---|---|---|
| 5 million readings off the grid | 44 MB | 5.5 s |
| 1.2 million undated amounts | 73 MB | 2.2 s |
| 3.5 million rises of 600 dials, as a group | 157 MB | 5.7 s |
| the first row's readings, and its daily cost is read | 49 MB | 2.4 s |

## What it leaves
- Version 5 has one batch. It tells all runs before any piece, and twins on two releases must send the same bytes.
- A reader that needs each amount got all that a wave changes as one list, until [those were deferred](deferred-amounts.md).
- A sum that joins paths, amounts whose price is forgotten or barred, and a division with amounts from set-back clocks are still held whole.
- The time still grows with the key's amounts in the times whose price has changed.
