# A graph on every node

## The problem
Halvard times 100 has 4.6 million signals and 22 million edges, and each of 1,000 nodes holds it: any node takes writes by name
and serves any pattern. By count, plain arrays of names, inputs and readers came to 350 MB. Reading the 681 MB file into a
`GraphSpec` peaked at 3.4 GB, on machines of 4.

## Options
| option | why, or why not |
|---|---|
| each node gets only its part | names and patterns would need a directory service, and moving a cell would ship its part too |
| names as a prefix and a suffix from dictionaries | `name()` could no longer lend a `&str`, and scrambled names gain nothing |
| share equal lists of inputs | 48 MB by count: a bill's list differs from its feeder's by the price |
| **keep names and inputs packed, and unpack a page of 32 when it is asked for** | chosen: the API stays, and a node pays for what it runs |

Names are front-coded, and inputs are runs of ids. Readers are needed for all signals, to make routes. Signals with the same
setup and readers form a *class* with one list. A trie finds the classes in one pass over the edges, and the engine uses the
same trie for its tallies.

## Figures
From `cargo bench -p wavefront-workload --bench load -- graph.json`, on one core of a busy AMD EPYC.

| step | first try | as chosen |
|---|---|---|
| from the file to a checked graph | 9.1 s and 3.4 GB, through a `GraphSpec` | 6.4 s and 1.1 GB, entry by entry |
| decoding on a node | 2.2 s and 100 MB | 0.62 s and 88 MB |
| encoding | 10 ms, 27 MB | the same |
| an engine for those of the first 1,200 reactors that read only sources | 13 ms, 12 MB | the same |
| a pattern with `*` | 0.1 s | the same |

I took the checks of 22 million edges for the cost of decoding. They were 4% of it. Most was the hash table of names: each insert
missed the cache, with too much other work in between for the misses to overlap, and each false match read a packed page.
Building the table afterwards, by a counting sort, made decoding more than three times as fast.

The cut for 1,000 nodes takes 0.44 s, the first placement 39 ms, and the cut with every cell's first state 3.0 s.

## Holding only a part
Of a node's memory at this size, the graph is 88 MB. By count, the program adds 116 MB: 64 for each source's route, place and hash, and about 18 each for the cut,
the cells' signals and the routes' sources. Only nodes that take writes need the 64, so I tried making that table a page at a time, as with names.
On 40 nodes of one overloaded machine the median node went from 335 to 276 MB. But p99 in the first seconds of writes was 0.7 to 1.5 s against 0.2 to 0.4 (one run each, so partly noise),
and a node that takes writes for all sources saves nothing. It moves work to the moment at which writers fail over to a node, to save 18% of something that was never the limit. Not adopted.

The rest cannot go while any node takes any name and serves any pattern. That needs the directory of the first option above.

## Limits
- A page stays unpacked. The founder, and a node that plans a change of the graph, unpack all of them.
- TOML is parsed whole, so a graph of this size needs JSON.
