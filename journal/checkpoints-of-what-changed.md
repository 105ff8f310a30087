# Checkpoints of what changed

## The problem

Every checkpoint sent all state to the leader, which put it into the log, and every runner got its seed from there. From 40 MB of state on, each
node wrote 16 MB/s whatever had changed. At 1 GB a checkpoint set off elections, and a restarted node was not ready after 70 s. With ingest
shards, states took a second way, through the primaries into blobs. So there were two ways, and neither knew what had changed.

## What was built

A cell's state is a root and chunks. A small one still goes to the leader. Of a larger one both twins send a hash, and the leader orders one to
write. It packs the chunks that the latest checkpoint lacks into blobs of 1 MiB, and hands in the top of a manifest. The way through the primaries is gone.

## When may a blob be deleted?

| Option | Why not, or why |
|---|---|
| A lease on each blob, as batches have | All state is written once for each lease, whatever changed |
| Each node knows which blobs are alive | The list grows with the state, has to reach every node, and a node must move live fragments to free a segment |
| **One wave, the floor** | A checkpoint names the wave of its oldest blob. Disks keep all after it, as they kept all after the checkpoint |

Only the last was built. With it the log's repair, its anchors, its exports and the rule for rosters all stay as they were, with the floor in place of
the checkpoint. A change of roster is complete once the floor has passed it, so nothing counts on a new member before the state is written for it.

The price is *renewal*: state that does not change is written again, oldest first, in step with all other writes. A lost disk costs a rewrite of all
state, and the leader's repair of the history on top. A new leader must also respect the floor of every checkpoint in its log, since some node may have acted on it.

## Small states on 150 machines

A blob costs a packet to every node and one back. So a state stays inline up to 256 bytes for each member, and 4 MiB for all cells. Small fragments
go through the relays, which gather them. In `scenarios/halvard/small-machines.toml`, seed 1:

| | p99 | longest | bytes an update | packets a wave |
|---|---|---|---|---|
| before | 85.7 ms | 105 ms | 26.4 | 30.5 |
| all cells write at once | 92.2 | 158 | 24.6 | 30.6 |
| they take turns, over a second | 86.2 | 108 | 24.6 | 31.5 |

## Cutting by content

A plain state is cut with FastCDC. This is a map of a million random keys, 12 MB, and what a checkpoint wrote on average:

| Changed between checkpoints | pieces of 1 KB | 4 KB | 16 KB |
|---|---|---|---|
| 10 keys, anywhere | 46 KB | 118 KB | 259 KB |
| 100 | 337 KB | 732 KB | 2.4 MB |
| 1,000 | 1.9 MB | 5.7 MB | 10.4 MB |
| 10,000 | 9.7 MB | all | all |
| 10,000, at the end | 141 KB | 148 KB | 176 KB |

Serializing took about 20 ms and cutting 5 to 13 ms, whatever had changed. So it suits appends and rare changes, and is no substitute for
[tables](tracked-tables.md). It stays, at 4 KB, since the manifest needs it anyway: a list of places changes in few spots.

## Measured

Five processes, 2,000 sources of keys, 60,000 updates a second. The machine's 32 cores had a load of 80 to 130 from other work, so the waits are
upper bounds; with no fault the longest was already 94 to 170 ms. One run each. The larger had `history_s=20`.

| | 329 MB | 2.5 GB, 200 million keys | aim |
|---|---|---|---|
| memory of all nodes | 1.9 GB | 8.2 GB | 16 GB |
| a checkpoint, for 200,000 changed keys | 2.8 MB, and 10 MB of renewal in every third | 1.8 MB, and 38 MB of renewal | |
| disk writes of all nodes, with the log | 3.4 MB/s | 21 MB/s | |
| longest wait: a worker is killed | 156 ms | 156 ms | 100 ms |
| the leader | 251 ms | 444 ms | 300 ms |
| two nodes, with both twins of some cells | 433 ms | 2,454 ms | 2 s |
| `/readyz` after a restart | 2.4 s | 11 to 12 s | 5 s |
| a read after all restart | 2.3 s | 7.8 s | 30 s |
| `can_lose` is back after a lost disk | 4.3 s | not measured | |

The larger run was still paying for its load: bulk writes leave renewal owed, for about five minutes at that size. Its nodes were back in the cluster
about a second after a restart. `/readyz` then waited for the scrub, which reads 16 MB a tick.

## Starting without a scan

The first record of each segment sums up the one before. A start reads those, and in full only the segments after the checkpoint. Loading old segments
in the background would have needed no new format, but the states are in them, so a restart of all nodes would have waited for it.

## Wrong guesses

- **That a crowded disk could ask for renewal.** By then it had no room for it, and jammed for good: 18 of 100,000 seeds. A node now asks once a quarter of its
  room cannot be deleted. A new leader, and checkpoints for changes of the graph, had to be taught the same.
- **That a block could name 2 MB of blobs.** Under overload waves are 750 ms apart, and a checkpoint of 224 MB waited a minute for its names.
- **That renewal could keep pace with a bulk load.** It doubled each checkpoint, which made the next one larger still.
- **That fetching was fast enough.** Reading whole records, 2 MB at a time, and decoding on the node's thread, two lost nodes cost 1,266 ms at 283 MB. Reading only
  the fragment, 4 MB ahead, and decoding in jobs made it 325 ms.
- **That a skipped segment keeps its seal.** One start took it from the summary and the next from the rotten bytes, so a repaired node counted as damaged.
- **That the simulator would see a missing renewal.** The repair of history hid it, until disks were lost within 100 ms of the last one's return.

## The finer rules in 0.6.0

These add to the [architecture](../docs/architecture.md). Paths are within `crates/core/src`, unless they name another crate.

For a checkpoint, the leader marks a wave, and both twins save their states after it. One is taken when the log since the last is up to four times what that wrote,
or would take longer to replay than that takes to load (250 ms at least), or after 10 s. The work of regions that are apart counts for much less, since it delays only their own results. Once the log outweighs the checkpoint, 2,048 waves suffice, or an eighth of those that a small disk holds.

The heartbeats announce a checkpoint shortly before. Cells of standard kinds then encode their changed signals in slices between waves, so the marked wave
encodes only keyed parts and what has changed again (`program/cell_state/freezer.rs`). A background job packs and hashes the result while the cell runs on (`dataflow/saves.rs`).

A user's state is saved in postcard behind a hash of its *shape*, which is traced from its `Deserialize`, and which nodes also
compare with each other. What postcard cannot read is saved in a self-describing form. Each save is read back and compared, and if that fails, the reactor is
quarantined. See `storage/state` in the `graph` crate.

## Left

- Blocks still have their own saver, index and fetch. They share the code, the quorum rule and the records with blobs.
- Segments are scrubbed only after a start, though a blob may now lie unread for days.
- A disk that the state outgrows stops writes, with no 429 before that.
- The graph, and the leader's table of writers, go whole into each checkpoint.
- On an overloaded machine, cells were moved off each node in turn, and each move fetched their state.
