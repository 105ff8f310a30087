# Slots

## The problem
A single reading took 3,260 ns in one engine, against Flink's 734, and a reading in a series of 24 took 198 against 154. The
profile had no peak. A reading passes through nine operators, and each ran once for each part that had news: with 2,000 meters in a
wave and 256 parts, that is once for eight keys, and in a cluster often once for one. Each run fetched its part, allocated its lists
of news, looked its key up in two or three maps, and freed the lists again. A model with one row for each key took 365 and 26 ns.

## The designs
| design | why, or why not |
|---|---|
| Operators run once a wave, but on the parts' hash maps | No second home for a key's state. But a reading still needs ten lookups, each behind three pointers, and a look at its part for doubts, bars and quarantine. |
| A part's maps become columns by slot, of today's row types | It would serve floats too, and save memory. The pointers and the looks at the part stay, and every operator that goes by key pays for an index. |
| Rows are the only home of usual keys, and are saved by column | The fastest and the smallest. It changes saved bytes, and so all that reads them: edits, mirrors, conversions and the raise. It could not land in steps. |
| **Rows are a write-back cache over the maps** | Chosen. The loops and the rows are those of the third design, which can follow from it. It costs memory, and a write-back before each checkpoint. |

Only the last was built. It needs no version: saved bytes, deltas and the hashes of outputs are those of 0.5.0, so the bench's hash over
all steps did not move, and neither did the bytes of its checkpoints.

## How it works
- **A source finds a key's slot once,** and puts its runs and their slots into a *feed* for all parts.
- **An operator's slotted loop is its former `skim`,** taken out of the parts. It may decline any run, which then goes to the part's
  `each_key`. That evicts the key's words first. So there are two copies of the arithmetic, as before.
- **A part is not run if all its news are runs that were taken.** `close` saves the clocks of its part's last run, so the frame tells it those later.
- **A row is packed when a run needs it.** So whether a run is taken depends on the key's state, and never on what the rows hold. That matters,
  because the two plans give equal values but not equal bytes: `close` may keep another period open. A twin that has just started has no rows.
- **The maps lag only in numbers.** They always have all keys and errors, which is all that a slotted operator's `each_key` asks of its inputs.
  A signal with any other reader, or with a ledger, also fills its parts' news and maps in each wave.

## How it is tested
Each keyed test of the `graph` crate now runs four further engines. One keeps its rows, and its twin starts from each checkpoint and must save the
same bytes. In one the keys leave their rows for two waves in five, and one has no slots. All must report the same in each wave. The simulator's
witness has no slots, and its nodes call `Engine::invariant`.

## What went wrong
- The first build gained nothing. A `lookup` seemed to read the meters' source, because its mapping's source does. So that source filled its news,
  and all readers ran all parts as well. A graph with an alarm on each bill would have met the same, so slotted readers now skip a part whose
  news have only runs and ints, wherever those come from.
- The first test demanded equal bytes of both plans, and failed for `close`, as above.
- The first invariant compared a row's mappings with the series. That may read a page, which only a job may do, and 2 of 80 seeds found it.
