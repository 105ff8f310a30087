# One holder's writes got the others refused

**Found by** the author of tokens, who listed it as a matter of speed.

**How it showed.** One holder wrote costly batches in 200 loops. Another holder's write got 429 for up to 11.6 s, and a read waited 4 s.

**Cause.** The queues count bytes, and a few megabytes were many seconds of work for the reactors. Once a cell was a second behind, the leader refused everybody.

**Fix.** The leader lets each holder have only as much unreleased as the cells get through in 0.35 s, and sets the rest aside (`control/turns.rs`). At a gateway and at the leader's desk,
the largest holder's bytes do not count against the others.

**Failed attempts.** A floor of 64 KB was by itself 1.5 s of work, and reads still took 3 s. A fixed time would have starved a holder on a graph that is slow however little is written.

**Cost.** A holder's first 16 KB must pass the cells before it may write more, and it gets 429 sooner while a cell is held up. In a model of the cells, a flood keeps them 82% busy, and only 37% if they are 400 ms away. Batches of different holders no longer share a question.

**Left.** With ingest shards only the gateway tells holders apart. One batch that is seconds of work still holds up its cells, and several holders that flood add up.

**Tests.** `a_holders_flood_keeps_the_cells_busy_but_not_behind_and_shuts_nobody_out`, and `tests/finds/input/one_holders_requests_slow_the_others.py`. That script used to ask that the other holder be
no more than four times slower, which nothing promises. It now has a heavier flood, and asks for the limits on time.
