# Knowing the shape of saved state

## The problem
State was postcard, which says nothing about itself, and only a `VERSION` that the author had to remember guarded it. Trials of the
first release showed two kinds of fault.

- **Changed code read old bytes as something else.** `i64` to `u64` turned a peak of 900 into 1800, and swapped fields turned 5000
  into 1. With an added field, nodes said "ready" until the last old one was gone.
- **Some states saved but never read back:** a tagged enum, a `serde_json::Value`. The check at start-up looked only at `Default`,
  whose lists are empty. The backup exited 0, and its restore said "This is a feature that PostCard will never implement".

Reading the code showed a third. A state that would not serialise was saved as a quarantine while the live copy went on, so a
replay from that checkpoint gave errors for waves that sinks had seen with values.

## Options for the encoding
Each figure is the best of 27 runs, in a release build, on an AMD EPYC that was busy with other work (load 40 on 32 cores), so
trust the ratios only to about a third. Each cell has the bytes, the time to save and the time to load.

| | two ints | 1M ints in a `Vec` | 100k structs in a `BTreeMap` | 100k tagged enums |
|---|---|---|---|---|
| postcard, as before | 5 B, 8 ns, 4 ns | 1.98 MB, 2.3 ms, 3.2 ms | 2.15 MB, 2.2 ms, 10 ms | 1.39 MB, 1.3 ms, fails |
| CBOR (ciborium) | 19 B, 33 ns, 175 ns | 2.93 MB, 9.9 ms, 24 ms | 5.72 MB, 10 ms, 36 ms | 3.57 MB, 5.3 ms, 53 ms |
| MessagePack with names (rmp-serde) | 18 B, 21 ns, 40 ns | 2.90 MB, 7.4 ms, 6.1 ms | 5.86 MB, 3.9 ms, 21 ms | 3.57 MB, 1.7 ms, 17 ms |
| our tokens, each name once | 22 B, 167 ns, 145 ns | 2.98 MB, 7.9 ms, 26 ms | 3.65 MB, 17 ms, 36 ms | 2.49 MB, 13 ms, 32 ms |
| **chosen,** with its checks | 10 B, 77 ns, 25 ns | 1.98 MB, 6.5 ms, 3.0 ms | 2.15 MB, 23 ms, 11 ms | 2.49 MB, 51 ms, 44 ms |

**One self-describing format for everything** was the obvious answer. It costs 1.5 to 2.7 times the bytes on large states, and every
checkpoint sends those to every node. It also does not solve the rolling restart: a node finds an added field only when it is given
the cell, which may be after the last old node has gone. CBOR and MessagePack both read `Some(None)` and `Some(Value::Null)` back as
`None` (measured), so a restored copy would differ from the live one. That is why the fallback is our own, although MessagePack is faster.

**Chosen:** postcard behind four bytes of the type's shape, and the tokens only for states that postcard cannot read. The standard kinds
keep their bytes and skip the checks, so Halvard pays nothing.

## Finding the shape
The shape is part of the code's identity, so a changed node is refused when it says hello or unpacks the graph, before it votes.

| option | outcome |
|---|---|
| a derive macro | Not built: every released program would have to add it, down to other crates' types |
| serde-reflection | Not tried. It builds whole sample values, so by its design a `try_from` needs a sample from the author, and it gives up at `deserialize_any` |
| hash what `Default` serialises | Not built: it sees nothing inside an empty list or a `None` |
| lead `Deserialize` down one path at a time, and stop there | Chosen. It needs no valid value. It took under 1 µs for the plain types above, and 22 µs for the tagged one |

Serde buffers a tagged enum before the type asks for anything, so there the tracer offers values and listens to the complaints:
`missing_field`, `unknown_variant`, and `duplicate_field`, which tells that the first of two equal entries was good. It uses no
message's wording, or an update of serde would lock a cluster out as the time zone database did. It cannot see optional fields, or get past a field
for which it has no sample. Those states are in tokens, so they are read by name, or the node halts when it loads them.

## Reading back at every save
This is the costly part: a save takes 3 to 10 times as long as before, nearly all of it in building the copy, which also takes memory for a moment.
Nothing static can replace it, since a `try_from` or a `skip_serializing_if` does not show in a shape. It could leave the waves' path,
as a job of its own on the bytes before they are handed in. With state in immutable chunks, each chunk would need it once. Neither was built.

On a failure the runner goes on, sends no state and tells the leader, who logs a quarantine from the wave that it is closing. So the old
checkpoint still replays every emitted wave. A stack overflow in an author's own `Serialize` is caught by the guard that already watched `react`.

## Wrong guesses
- That bytes which read back are right. An enum with a `#[serde(skip)]` variant writes `Import` and reads `Export`, with no error. So the
  copy is compared with the original, by a sum of its tokens' hashes, which lets a hash map come back in another order.
- That a limit on depth ends the stack overflows. Dropping a long chain recurses too, on whichever thread lets go of the cell. Such a state is leaked.
- That the visitor given to `deserialize_any` judges a tagged enum. It only buffers; the complaint comes from its caller.
- That a candidate who cannot unpack the graph halts. It only warned, and after a restart of all nodes they took turns at that for ever.

## What format 1 leaves
Its states have no shape, so a change made in the very step of the upgrade goes unseen. The first leader records the shapes. A state that
format 1 saved unreadably is lost; its reactor shows an error, and the folder or backup opens.
