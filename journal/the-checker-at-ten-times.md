# The outside checker at ten times Halvard

## The problem
The conformance checker passes Halvard times 10 with `day.json` on 30 nodes, but reached only 37 to 47% of the offered rate, and 64% against a
stub server. A run counts at 99%. Its writers have one batch outstanding each, so slow acknowledgements were the first suspect.

## What limits it
Not the acknowledgements: their median was 20 to 55 ms, and the checker seldom needed all of its 4,096 writers. It has **four threads**, a number fixed
in its source, and the storm is 60,000 requests a second. That leaves 67 µs for each. To catch up by the end of the day it may take 112.

I read each thread's running and waiting time from `/proc/*/schedstat`. The machine has 32 cores, and was shared with other work in all runs but the last.
"Apart" means that the checker had cores 28 to 31 and the nodes the rest, though the other work went anywhere. Each line is one run, and all passed.

| checker | nodes | other work | µs a batch | its threads in the storm: running, waiting for a core | rate | p99 |
|---|---|---|---|---|---|---|
| glibc, tuned | defaults | heavy | | 1.6, 2.0 | 29% | 21 s |
| the same, apart | defaults | heavy | 150 | 1.4, 2.2 | 32% | 21 s |
| mimalloc, apart | defaults | heavy, five runs | 95 to 127 | 0.7 to 1.9, 1.9 to 3.3 | 17 to 46% | 19 to 24 s |
| the same, with a sink of one signal | defaults | heavy | 98 | 1.0, 2.9 | 36% | 21 s |
| mimalloc, apart, fat LTO | defaults | heavy | 96 | 0.6, 3.2 | 25% | 22 s |
| mimalloc, apart | defaults | some, two runs | 110, 115 | 2.6, 1.1 and 1.2 | 65%, 63% | 16 s |
| mimalloc, apart | a wave every 20 ms | some | 94 | 3.3, 0.6 | 94% | 8.0 s |
| mimalloc, apart | a wave every 20 ms | none | 95 | 3.75, 0.1 | **99.8%** | 4.1 s |

So the rate is the checker's processor time divided by its cost for a batch.

- **Its allocator.** With glibc's a batch costs 150 µs, so four whole cores send 27,000 a second. That would give about the stub's 64%. With
  `LD_PRELOAD=libmimalloc.so.2` it is 95 to 127.
- **Waiting for a core.** This is the likely gap to the stub. With their defaults the nodes make about 200 waves a second, and take 16 cores and 170,000
  switches a second at half of the storm's rate. The checker's threads wait behind them, unless they have cores of their own.
- **Frames** are a small part. Without nearly all of their values a batch cost 98 µs in place of 105. A quarter of the checker's time is in system calls, and most of the rest in its own JSON and HTTP client.

## What was chosen
Nothing in the nodes changed. `--set fixed_tick_us=20000` leaves the checker more room, but as a default it would add 10 ms to every
update of a cluster that has machines of its own.

On a faster machine with no other work of ours, and the checker apart with mimalloc, the defaults reached over 99.9% in all six runs. The p99 was 96 ms in the first, and 3.7 to 5.5 s
in the five later ones, one of them of the same build. That delay builds up in the checker before it sends: with a p99 of 3.7 s, a batch was acknowledged within 64 ms at p99, and
at a sink at most 61 ms later. With glibc's allocator and no cores of its own, the checker reached 40% there.
