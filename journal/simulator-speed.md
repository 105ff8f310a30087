# The simulator's speed

## The problem
The small case of `cargo bench -p wavefront-sim` (5 nodes, 100 reactors, 1,000 updates a second) should play 200 simulated seconds a
second. It had been measured at 142, 140 and 153, and nobody had tried to speed it up. A drawn seed took 110 ms, and sweeps have 100,000.

The first surprise: the same code, on a core kept free of other work, played 193 to 223, depending on how busy the rest of the machine
was. We did not get the old figures again, and guess that their core, or its sibling, was shared. So most of the gap was never in the code.

A wave of the small case is about 56 packets, 20 jobs and 167 traced events, in 210 µs. Where the time goes:

| Part | Share |
|---|---|
| reactors' jobs, a third of them for explanations and replays | 22% |
| decoding and encoding packets | 16% |
| runners' flushes | 10% |
| the rest of the node | 23% |
| the audit against the oracle | 4% |
| the simulator's agenda, clients and polls, and page faults | the rest |

## What was tried
Each step left the trace hash of the small case and of 100 drawn seeds as it was, which the benchmark prints. Each row has its own
comparison, run alternately on one core, since the machine's load moved all figures by up to 10%.

| Step | Small case | A drawn seed, ms | Kept |
|---|---|---|---|
| No `memcpy` for numbers of one or two bytes; the kinds' hashes computed once, and not for each hello; the agenda's key as one `u128`; a sink's filter copies changes without encoding them again; disk reads copy at once | 217 → 222 | 115 → 106 | yes |
| Jobs and their outcomes boxed, which takes inputs and outputs under 128 bytes | 216 → 222 | 100 → 97 | yes |
| Reports and hellos boxed, which takes a message from 200 bytes to 128 | no change | no change | no |
| The system's allocator | 222 → 204 | 102 → 108 | no |
| mimalloc 2 in place of 3 | 222 → 231 | 102 → 99 | no: within the noise, and it would change real nodes' memory |
| A flag that skips a runner's flush unless it was given something | 227 → 231 | 95 → 91 | no: any new method that forgot to set it would stall a cell |
| Packets of exact size, and a hash map for addresses | no change | no change | no |
| The core as one codegen unit | 226 → 235 | 99 → 91 | no: it compiles on one thread |
| Fat LTO, all in one codegen unit | 226 → 247 | 99 → 85 | no: every release build, a newcomer's first too, would link on one thread |

From first to last, the small case went from 218, 218 and 223 to 226, 229 and 228, and a drawn seed from about 112 ms to 92.

## Wrong guesses
`memmove` was 9 to 12% of the profile, so large enums looked like the cause. In drawn seeds it did fall to 4%, but the time saved was
far less. The loads that wait in `memmove`, and in the allocator's free list, seem to be cache misses that then come up elsewhere.

## What is left
Drawn seeds spend 3 to 5% in the Reed-Solomon decoder's fixed set-up, and 5% decoding whole records to find one scrap. A large gain
needs fewer packets and jobs for each wave, which is a matter of the protocol and not of the simulator.
