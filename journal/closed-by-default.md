# Closed by default

An open client port let anyone write readings, and an open peer port let anyone vote. Even on loopback, a web page could
post a batch, since a form needs no preflight.

## Choices

**One name for all nodes.** A certificate for each node, checked against its address, would let one be revoked alone. But
nodes trust each other fully, so a stolen key is the whole cluster either way, and a thousand nodes would need a thousand
certificates. Peers check the authority and the fixed name `wavefront-node`. Clients check the host, as curl does.

**Writers' names are scoped, not listed.** A token could list the writer names that it may use. Then every client with random
names needs configuring, and two overlapping lists silently break exactly-once. Putting the holder's name in front needs
nothing from clients, and outlives a change of token.

**Patterns are compared as text.** Checking the signals that a pattern matches now would leak names in the refusal, and would
go stale when the graph changes under an open subscription. Narrowing the answer would break "exactly the matching
signals". So the asked pattern must itself match a granted one.

**Roles are an argument of `route`.** A table beside the router can miss a route. This cannot compile without one.

**Files are polled.** A signal is awkward with many nodes on a machine, and inotify misses swapped links.

**aws-lc-rs.** The first draft used ring, whose provider rustls has deprecated.

## What TLS costs

Halvard's storm (300,000 updates a second for 30 s) on 5 nodes and 12 cores. Six pairs of runs, on a machine whose other
cores were overloaded. All twelve were verified and kept the rate.

| data on | p50 ms, plain / TLS | p99 ms | nodes' cores |
|---|---|---|---|
| disk | 1.58 / 1.64 | 3.6 / 3.7 | 5.44 / 5.45 |
| disk | 1.98 / 1.98 | 26.8 / 12.6 | 3.89 / 4.16 |
| disk | 5.32 / 2.43 | 19.8 / 21.1 | 2.50 / 3.70 |
| tmpfs | 2.31 / 2.43 | 7.0 / 9.4 | 5.53 / 5.56 |
| tmpfs | 2.61 / 2.33 | 11.2 / 4.5 | 5.30 / 5.97 |
| tmpfs | 6.19 / 5.85 | 16.4 / 17.4 | 2.84 / 3.72 |

The noise is larger than the effect. The guess that it came from the disk was wrong: tmpfs was no steadier. In the quietest
pair, TLS cost 4%. The cores follow the pace of waves, which falls when the machine is busy.

## What fuzzing found

Seeded mutation found a saved cut that did not fit its graph. Coverage-guided fuzzing found a log record with the last
possible wave, which overflowed the index. Reading the decoders to write the targets found three more: relayed messages
nested deeply enough to overflow the stack, a compressed size of gigabytes, and an erasure code with k above n. The
targets stop at decoding. They do not hand well-formed lies to a running node, since peers are trusted.
