# Zeros ahead of the log

## The problem
Every acknowledgement waits for `fdatasync`. A sync that grows a file also commits the file system's journal. Writing whole
segments beforehand avoids that, but doubles the bytes written at high rates, and 150 idle nodes would hold 2.4 GB of zeros.

## What was tried
Separate processes each append and sync one file on one ext4 disk of a shared 32-core virtual machine, with a short pause
between appends. p50 / p99 in µs, one run each (two for the first column, which agreed within 15%).

| method | 5 × 1.5 KB | 5 × 30 KB | 5 × 250 KB | 150 × 300 B |
|---|---|---|---|---|
| plain append | 374 / 686 | 602 / 902 | 874 / 1,267 | 3,770 / 6,641 |
| zeros for 256 such appends ahead, 256 KiB at most | 195 / 590 | 224 / 953 | 810 / 1,863 | 3,683 / 6,305 |
| four times as many zeros | 188 / 429 | 210 / 1,943 | 556 / 3,529 | 3,697 / 5,546 |
| as the second, with `O_DIRECT` and `O_DSYNC` | 171 / 453 | 226 / 854 | 863 / 2,353 | 1,705 / 3,998 |

## The choice
An append of up to 32 KiB that grows the file writes zeros for 256 more of its size, 256 KiB at most, under the same sync.
It needs no thread, timer or estimate of the rate, and it wastes at most 256 KiB a segment. Larger appends gain little in the
median and lose in the tail, so they are plain.

## All at once
On 150 nodes the storm missed a p99 of 40 ms in about one run of three. A timeline showed a spike in the same second of every run. All nodes
append alike, so all ran out of zeros in the same wave, and that wave waited for 150 files to grow. Each node now takes between a quarter
and all of that room, by chance. Nine runs each of 6 to 10 s, alternately, `b53a509` against `0062fc9`:

| ms | Equal room | By chance |
|---|---|---|
| longest wait | 42 to 59 | 29 to 39, and once 62 |
| p99 | 25 to 28, and once 39 | 25, and once 39 |

So the regular spike is gone, and a rarer one remains, whose cause we do not know. It costs a tenth more bytes on disk at this load.

## A wrong guess
The guess that zeros would help most when 150 writers share a disk was wrong: they made no difference there. Direct writes did,
by 2 ms. They need aligned buffers, a rewritten last block and a second path for file systems that refuse them, so they are left out.
