# Layers in the graph crate

## The problem
In 0.5.0 one cycle of imports held 274 of the crate's 372 files. Sorting them into folders left 58 pairs of a file and a higher
layer, which the layer test listed as exceptions. It now has no list. The layers are `types`, `storage`, `model`, `engine`,
`standard`, `past` and `top`.

## Model and engine
Most edges went when plain data moved down: params and statements, `SignalState`, `Calendar`, `PriceBar`, `Data` with the
reflection that it needs. One was a true cycle. A graph holds kinds, a kind is a `Reactor`, a reactor's views read the engine's
facts, and the engine holds the graph.

| option | why, or why not |
|---|---|
| Keep `Reactor` in `model`, and move its hidden methods to a trait of the engine | It was the plan. But the views name the engine too, by a `KeyView` that borrows and so cannot hide behind `Any`. Users also register standard kinds under new names, through `Reactor` alone. |
| Make `model` and `engine` one layer | It hides the cycle, in a layer with most of the crate. |
| **Move `Reactor`, its views and the runner up** | Chosen. They and the engine do need each other. The graph only asks a kind questions, which are the trait `Tuning`. |

Only the third was built. Its price: a `Recipe` holds the engine's `Maker` as an `Any`, so making or restoring a reactor takes one
downcast. A plain reactor's wave takes none. That was not timed.

## The seam to `past`
Live code may name only `past::seam`. Seven fields of `Board` that only past rules fill became one, `OldBoard`.

Paths were not all of it. `past` adds methods to `Graph` and `History`, and a call names no path. Making those methods
`pub(in crate::past)` showed 19 calls from live code, which the old test had never seen. They go through the seam now, and the test
refuses a `pub(crate)` method of a live type elsewhere in `past`. It still allows a `pub` one, since `core` calls those.

The seam is narrow, but it is no tree: `past` imports the layers that name it, so it cannot become a crate yet. And one live
feature rests on it. The check of a new graph's alarms starts reactors as an `Instance`.

## Names
582 types were renamed, so that no crate has two of one name: `core` had 14 called `Step`. A script resolved each path to its
definition. The compiler found only what that had missed in serde's attributes. No shape of stored data has a type's name in it.

## The causes of errors
Six files took errors' texts apart, each with its own copy of the words.

| option | why, or why not |
|---|---|
| `Value::Error` holds a structure | Not built. The variant is public, and every version stores, sends and hashes its text. A user's kind may also pass an input's error on inside its own words, and readers go by that today. So the structure would have to be a function of the text, or a restored twin would differ. |
| **One file writes and reads the words** | Chosen: `types/reason.rs`. Code asks for a `Reason` or a `Clause`. It is not in `past`, since version 6 stores the same texts. |
| **A quarantine's cause is a structure** | Chosen too: `Stoppage`. The guard notes the price where it fails, and the text is read only when it is decoded. |

Still read as text: which form of a kind came nearest to its params (`nearest_miss`), the remedy of a cycle through a former
input, and the refusals that the simulator's clients expect.

## What was not deleted
`stall_us` and `are_loading` are live: see [lateness-and-load.md](lateness-and-load.md). The gates on rule set five in `core` still
tell how to run a log of version 4 until it is raised.
