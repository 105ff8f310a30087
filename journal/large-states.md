# Checkpoints of large states

## The problem
Long windows had been timed only in their first seconds. Over 240 s, the `windows` case had a p99 of 230 ms and a longest wait of 1.1 s, around a median of 1.3 ms. A timeline showed one
spike for each checkpoint, of about a millisecond for each megabyte of state. Both twins stopped at the same wave to copy their state. Both then sent it in one message,
which held up the link and the leader's thread. It went into the log in 64 chunks, whatever its size.

## Options
| Option | Outcome |
|---|---|
| Save only what changed | The real cure, since the cost would no longer grow with the state. It needs help from reactors' authors, and was not built |
| Fewer checkpoints | Not tried: a failover replays all since the last one |
| Twins take turns, the state goes in parts between waves, and chunks stay small | Chosen |

One run each, on 10 cores of a busy machine.

| p99 (longest), ms | Before | After |
|---|---|---|
| `windows` at scale 10 for 60 s | 72 (243) | 4.0 (21) |
| Halvard times 10 on 5 nodes | 26 (40) | 17 (32) |
| `wide` at scale 4 | 3.6 (21) | 2.8 (21) |

## What it costs
- Twins that take turns compare the hashes of their outputs, not their states. A state that differs is caught only once it shows in an output.
- If the twin whose turn it is dies, that checkpoint fails. The next is sent whole by both, as is every small state.
- It applies only without ingest shards, where heads already spread the states.
- A failover still restores the whole state. With the leader killed after 58 s of that run, the longest wait was 478 ms, and it will grow with the state.
