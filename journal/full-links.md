# A cluster that stayed jammed

## The problem
Two of 16 runs on 100 nodes with ingest shards, near their highest rate and without any fault, collapsed. One held 69 elections and saved no checkpoint.
Its machines still sent 100 to 550 MB/s long after the writers had gone. No value was wrong, but nothing was acknowledged.

Every time-out answered silence with more bytes. That is right for a broken link and wrong for a full one, and a node cannot tell the two apart. Above 200 nodes
some of this had been [damped already](relays.md), and no such cluster collapsed. The drawn scenarios never fill a link for long, so no seed had shown it.

## Finding it
The simulator showed it at once with 40 nodes, three shards, slow links, too many writes, and then a fault. A temporary build counted bytes by kind, inside relays' envelopes too.

| What filled the links | Why |
|---|---|
| Scraps of parcels | After an election all gateways ask again, and a head took 16 MB. With nodes missing *k* is small, so that went out up to 40 times |
| Answers to searches for parcels | A new intake sought 8 MB from both keepers, 200 ms later from everyone, and then again and again |
| Detours | Each took up to seven third nodes, with all that went to that peer |
| Frames | Every repeated pull brought up to 4 MB again, for each consumer |

Nodes with full links were taken for dead. Their cells started elsewhere from the checkpoint, and fetched everything since.

## Steps
Runs that had recovered 16 s after the traffic's end, with the limits on time switched off. Links of 100 Mbit/s.

| | 8 nodes pause | 15 are killed |
|---|---|---|
| before | 4 of 16, 101 elections | 2 of 16, 161 |
| consumers that are behind share one burst, and a bulky burst is repeated ever more slowly | 7 of 16, 105 | none, 172 |
| and searches take 2 MB and wait as long as their bytes need, a heavy detour takes one third node, and a head counts its copies | **16 of 16, 41** | none, 180 |

I had blamed the frames, since the real cluster had no writers left. By itself that change did next to nothing, and I did not measure whether the rest needs it.

With 15 killed on links of 400 Mbit/s (`scenarios/halvard/links-full.toml`), 4 of 12 had recovered 20 s after the traffic's end, with 96 elections. Now all 12 have within a second, with 16.

On separate machines, 100 nodes were offered 28 M/s for 20 s, twice what those machines held. Each of four sets ran both builds.

| | Collapsed | Served, M/s | Longest from receipt to sink |
|---|---|---|---|
| before (`e895ca9`) | 2 of 4 | 9.2, 9.4 | 2.0, 3.0 s |
| after (`f4f8729`) | none | 11.4, 10.2, 9.5, 5.8 | 1.4, 0.7, 0.6, 1.6 s |

It cost nothing that I could see. At 16 M/s, just past the limit, p99 was 1.7, 2.0, 5.8 and 4.0 s before, and 1.3, 6.6, 1.8 and 1.1 after. On 1,000 nodes at 130 M/s it was
3.2 s before, and 0.8 and 0.7 after.

The first version brought a stall of its own, which 100,000 seeds missed and a reader found. The wait between repeats never shrank, so short cuts 3 s apart added up to 4 s.
It now grows only while the consumer makes no progress (`losses-far-apart-add-up`).

## What is left
- A head always lets in 12 MB with copies, a second of a 100 Mbit/s link, so the right-hand column stayed jammed. A lower floor would refuse the start of a storm on fast links. It is [fixed since](bugs/slow-links-stay-jammed.md).
- Overloaded clusters still take live nodes for dead, and serve well under their highest rate.
- The core does not know how much its sockets hold. One rule, that bulk waits while they are full, could replace most of this. It is not built.
