# One holder's writes get the others refused

**Found by** the author of tokens, who listed it as a matter of speed.

**How it shows.** One holder writes costly batches in 200 loops. Another holder's write gets 429 for up to 11.6 s, and a read waits 4 s.

**Cause.** The queues count bytes, and a few megabytes are many seconds of work for the reactors. Once a cell is a second behind, the leader refuses everybody.

**A failed attempt** (7a623ee). The leader let each holder have only as much unreleased as the cells got through in 0.35 s. The other holder's longest write fell from 7.4 to 0.9 s.
But a fixed cost was taken for a cost by the byte. Beside a reactor of 250 ms, a model tester of the fixes got 175,000 to 205,000 of 300,000 updates a second through for a holder that was alone. The change was undone.
Another attempt should limit a holder only while another is waiting. Shards would need it too.

**Fix.** [Writers take turns](../writers-take-turns.md), and each cell's limit follows what it has lately done.

**Tests.** `input/one_holders_requests_slow_the_others`. It used to ask that the other holder be no more than four times slower, which nothing promises. It now has a heavier flood, and asks for the limits on time.
`changes/one_holder_is_throttled_beside_a_slow_reactor` failed with that attempt.
