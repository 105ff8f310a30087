# The gain over the baseline

The tag `baseline` is commit `ed78937`, the first that kept every promise in an outside check on 1, 5 and 150 nodes. One run each on a
busy machine gave a p99 of 17.3, 6.6 and 242 ms, the last with links of 1 to 50 ms. It has no gRPC and no `bench`. Commit `10e2631`
adds those and no work on speed, so it stands in below.

## Then and now
5 nodes on 32 cores, three runs each, with `benchmarks/run.py --bin`. The old build's runs last 5 s, and above the storm's rate their
outputs were not checked. Nobody tuned anything to the mesh.

| Load | `10e2631` | `1a063b3` |
|---|---|---|
| the storm: p99, ms | 3.6, 4.1, 3.3 | 3.7, 3.5, 3.3 |
| cores | 6.5, 7.0, 6.1 | 4.4, 4.3, 4.2 |
| 20 million a second: served, millions | 4.2 (with 6 elections), 8.8, 12.9 | 20, 20, 20 |
| p99, ms | 20,500, 7,200, 3,400 | 29, 25, 18 |
| the mesh at 10 million a second: served, millions | 7.9, 8.8, 10 | 10, 10, 10 |
| p99, ms | 1,839, 1,465, 560 | 29, 25, 27 |

So the storm got cheaper and no quicker, and the gain is at high rates. Against the tag itself, the outside checker played 4 s of storm
over HTTP: p99 was 48, 47 and 40 ms then, and 50, 54 and 55 ms now. That is no gain, and perhaps a loss. The checker reported that
it fell behind in the last two, and runs this short probably measure the opening of connections.

A longer comparison with the tag was made at `1a86785`, on a workload that nobody had seen: `generate mesh --scale 2 --load 2 --seed 77`, 12 s of
storm from the outside checker over HTTP, on 5 nodes, alternately. The checker kept up. **It looked like a loss.**

| | `baseline` | `1a86785` |
|---|---|---|
| p50, ms | 3.0, 3.2, 3.4 | 4.5, 3.6, 3.6 |
| p99, ms | 13.6, 16.8, 15.6 | 27.0, 28.1, 22.9 |

Each of the newer build's runs had come straight after two other benchmarks on the same disk. We repeated it at `f8b8857` on a fresh machine, alternately, and added
a second unseen workload: `generate windows --scale 3 --load 0.7 --seed 4242`.

| | `baseline` | `f8b8857` |
|---|---|---|
| mesh: p50, ms | 2.9, 3.2, 3.2, 3.0 | 3.2, 3.4, 3.3, 3.3 |
| p99, ms | 18, 14, 26, 15 | 22, 17, 23, 17 |
| windows: p50, ms | 2.3, 2.4, 2.5, 2.4 | 2.7, 2.8, 2.7, 2.7 |
| p99, ms | 18, 20, 21, 20 | 12, 14, 13, 12 |
| CPU seconds for both, the checker's too | 255, 282, 281, 271 | 214, 222, 218, 216 |

So most of the loss was the method. The median is 0.3 ms slower, which is the longer gap between waves, and buys a fifth of the CPU. Part of the tail is the opening of
connections: the kernel stops a threaded process whenever its table of open files doubles. Nodes and `bench` now size that table at their start. The longest wait that
`bench --http` saw went from 14 and 42 ms to 9 and 5. The checker's figures hardly moved, and it has a table of its own.

## The final comparison
`baseline` against `f4f8729`, alternately on a fresh machine of 32 cores (AMD EPYC, family 25, model 1), with the outside checker over HTTP. Every run passed its check.
The sizes, loads, seeds and node counts were new:

- `generate wide --scale 0.43 --load 1.37 --seed 9137`, on 7 nodes, in batches of 71: 345,000 updates a second on average.
- `generate chain --scale 2.7 --load 3.1 --seed 6521`, on 4 nodes, in batches of 13: 52,000 a second.

In both `storm.json` files, `zipf` became 1.15, and the one phase became four: 2.5, 1.5, 3 and 3 s, at 0.3, 1.7, 0.6 and 1.1 times its rate.

| | `baseline` | `f4f8729` |
|---|---|---|
| wide: p50, ms | 2.8, 2.7, 2.7 | 3.0, 3.0, 3.0 |
| p99, ms | 5.5, 4.8, 5.1 | 4.8, 5.0, 4.9 |
| longest, ms | 10, 10, 11 | 15, 11, 13 |
| CPU seconds, the checker's too | 63, 61, 60 | 48, 50, 47 |
| chain: p50, ms | 2.1, 2.1, 2.1 | 2.4, 2.4, 2.4 |
| p99, ms | 37, 38, 35 | 16, 35, 40 |
| longest, ms | 76, 76, 71 | 51, 67, 72 |
| CPU seconds, the checker's too | 48, 48, 47 | 36, 37, 35 |

It is the same trade as before: 0.3 ms more in the median for a fifth to a quarter less CPU, and no change in p99 that three runs can show. The chain's tail may be partly the checker's:
its own longest lag was 28 to 54 ms in all runs but the one with a p99 of 16 ms. The checker also noted that it may miss a lost or doubled batch in the chain, where nothing counts updates.
Neither load is near either build's limit. At 20 million a second, `f4f8729` served everything for 30 s with a p99 of 11, 9.5 and 17 ms, beside the first table's 4 to 13 million served.

## Attempts
| Attempt | Result |
|---|---|
| Payloads attached to packets without a copy, integers packed in 3 bytes instead of 6, and gateways that refuse once a queue is 300 ms old (`4b9c29e`) | Of 18 million a second, 8.2 million were served before, amid elections; all of them after, at about 24 ms p99 in steady seconds. One run each, on 12 busy cores and a RAM disk |
| Large queues written to peers in parallel, synced pages dropped from the cache, and a block encoded at its exact size and held once | Of 40 million a second, 18 million before, with 4 elections; 39 million after, with none. At 20 million, p99 went from 90 ms to 35 and 21. Measured together |
| 400 µs more between waves | A third fewer cores in the storm; see [clocking waves](clocking-waves.md) |
| An allocator that keeps freed memory for 20 s | At 40 million, p99 387 ms against 422, and 200 MB more. Dropped |
| Huge pages | 932 ms. Dropped |
| A RAM disk, to see whether the disk was the limit | 899 ms, so it was not |

The profile that led to the second row: the leader's thread was always busy, with about 45% in socket writes, 24% in page faults and
giving memory back, and 14% in copies.

The overload case also found a fault in the writer. Some batches waited 4 s after the overload had ended. A gateway refuses at once
and the leader a wave later, so the refusal of an earlier batch came second and was taken for stale. The writer then waited out its
patience. Now each batch remembers the round of its latest attempt.

The work goes on in [sixty million](sixty-million.md), which overturns the last three rows, and in [large states](large-states.md).
