# Knowing which cluster, and which node, has answered

## The problem

Everything was known by its address. Three faults came of that, all seen on the first release:

- Through a port forward, a client asked for the members, went to the leader's advertised address, and wrote to another cluster that
  happened to be there. It reported success.
- A node dialled a stale DNS name, and a third node answered. That one took the new connection for a sign that its old one with the
  caller was dead, and dropped it: 68 false deaths in 15 s. It also got packets that were meant for someone else.
- A node that had missed a change of the graph judged requests by its old one, and answered 400. This is the same mistake in time
  instead of space: a final answer from someone who is not known to be the right one to ask.

## The id

The roster already had a random 64-bit number from the founding, which packets carried and clients never saw. Using it needs no
migration, and two clusters with the same name, graph and addresses differ. A restore draws a new one. That is wanted: the old cluster
may still run.

The options below were weighed, not measured. Only the chosen ones were built.

| option | why not, or why |
|---|---|
| The client checks an id in each answer | Too late for a write. |
| The client checks once for each connection | A balancer of HTTP requests, or a library that reconnects by itself, changes the node under it. |
| The client sends the id, and the node refuses | Chosen. One check before all routes, for HTTP and gRPC. Plain clients leave it out. |

The check comes before the token's. Otherwise a stranger with the same authority says 401, which clients take as final.

## Tunnels

Pinning makes a stranger harmless, but not an address that swallows packets. A client with 150 of those would spend a time-out on each.

| option | why not, or why |
|---|---|
| A flag that turns discovery off | The default would stay wrong. |
| Use each advertised address only after it has answered | Every client would connect to every node, or spread over a different few than today. |
| Use them all once any one has answered | Chosen. They are nearly always all in reach or all out of it, and the rest is handled like dead nodes. |

I first thought that this was all. But a load balancer is one address, and the clients' answer to a bad node is to go to another
*address*: they stayed on the connection to the bad backend for ever. Now a failed call hangs up, and a write stream that gets nowhere
is replaced, with twice the patience each time, so that a cluster that is only slow still gets its answers through. That is only for
addresses that no node advertises. At first it held for all, which would have met every election with a storm of handshakes.

A pinned writer whose cluster was replaced would retry for ever in silence. Stopping at the first refusal would let one stale entry in
a balancer kill it. It stops once every given address has been a stranger's, and nothing has served it, for 10 s.

One gap stays. A node of the first release ignores the header. Such nodes never count as an advertised address that answered, so a tunnel
is safe. But if some advertised addresses lead to the client's cluster and another to a first-release stranger, that one is not kept out.

## Peers

The hello names the cluster and the node that was dialled. The *accepting* side refuses, so the caller can still send packets right
behind its hello, and a connection costs no more round trips than before.

A `--join` address may be another name for any node, so it cannot be held to that. Such a connection is one-way: the node that accepts
it answers by dialling the caller's own address, and never puts it in place of a real one. Once the roster lists that address as a
member's, the exception ends, and the connection is judged again. So are connections from before the node knew its cluster.

## The graph

A refusal that rests on the graph stands only after the leader has confirmed, in a saved wave, that this graph is in force. Otherwise the
answer is 503. Valid reads and subscriptions pay nothing. A change, `Resolve` and `GetGraph` always ask, since their *success* can be stale too.
A fresh read would have served as that barrier with no new message, but it waits for a cell, and a change of the graph is how a hanging
cell gets mended. Writes needed nothing: the leader already judged those.

## Fragments

`reed-solomon-simd` promises the same bytes across versions only for shards that are multiples of 64 bytes. Padding to that would
turn the 2-byte fragments of a 76-byte block on 150 nodes into 64 bytes each. It is not needed. The code is linear and treats each 16-bit
number by itself, so zeros in every data shard give zeros in every recovery shard. The last chunk is now widened with zeros before the library
sees it, and narrowed afterwards, as the decoder did already. The stored bytes are the same as the first release's, which a checksum in
a test holds them to.
