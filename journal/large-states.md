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

## A new leader and a large checkpoint
With the leader killed at 400 MB of state (`large-state`), the longest wait was 5.8 s, and the election took five rounds. We expected the time to go into restoring cells. But the twins
had gone on, and hardly a cell was restored. It went into the election:

- A candidate said up to which wave it had the blocks. One bulky block, of which it had only a piece, ended that run. So every voter sent all later blocks, checkpoint included.
  It now lists its gaps.
- The winner copied the checkpoint four times on its thread, for 1.0 to 1.3 s, and was deposed meanwhile. It now copies it once, and voters wait longer for a long log.

The same case then gave 1.3 s at 613 MB, in one round (one run each, on a busy machine). That run also had a needless election, after a turn of 340 ms in which the leader did nothing but read from its sockets.
We suspect the allocator, which gives memory back on whichever thread comes by.

It is still linear: about 1.3 ms for each megabyte of checkpoint. Reading it in a job would need a leader that can run without its ledger.
