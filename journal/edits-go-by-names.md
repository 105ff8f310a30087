# Edits go by names, and reverts by a record

**Problem.** A price keeps each of its definitions with its dates. Version 6 carried a back-dated edit into an earlier definition place by place, and took the whole present definition where the lists had other lengths. A revert was the edit's undo, which has one value for each param. A model tester billed a levy before it began, replaced a spot price in place of a fee, and got 350 for 300 after a revert.

## Carrying an edit into earlier definitions

A definition is taken apart into *operands*: an input with its weight, or with its name in the formula and its `if_missing`. An edit is the difference between two such lists, and each earlier list gets that difference by the inputs' names.

| Option | Outcome |
|---|---|
| Refuse whenever an earlier list differs | It refuses the ordinary mend of a fee after a levy was added. |
| By the input's name alone | `replace b c` would skip the time in which `a` stood in that place, which version 6 reached and users expect. |
| By name, then by the formula's name for it, then by a place that only ever changed as a `replace` does | Chosen. |

A formula's `value` is one param. Where an earlier definition has an input that the new text leaves out, or lacks one that it uses, the edit is refused with the first date that works. Every stateless reactor has such a past, so the refusal comes only if some price reads it then.

Running totals keep each input's listings apart, and had two faults of the same kind: a new weight wired its input from the date on, and a replacement counted where the replaced input had not. Both now follow the times of the listing.

`weights` has an entry for each input, and must be given whole to add one. So it dates only the entries that differ. If none does, it dates all, which moves a date back. An exact repeat of the last edit is told apart by its hash.

## Reverts

| Option | Outcome |
|---|---|
| One dated edit for each earlier value | Bills and statements would be wrong between the steps. |
| Dated values in the undo, sent by the client | Every node would have to check tracks and params that no graph file has stated. |
| The log's entry keeps what was overwritten, and a node makes the revert from that | Chosen. Entries look the same to clients. |

The record has each overwritten list of steps before and after the edit. A revert changes a time only where that still has the value of the edit. What had one value for all times needs no record, so moving thousands of meters for the first time adds nothing to the log.

The first design refused a revert where a later edit had set another value for some time. Its advice could not be followed once that edit had been reverted without a date. Now the log decides: a later change of the same input or param must be reverted first, and a reverted one no longer counts.

A dated edit cannot remove a source of a price, since it must take back what that source has priced. So a dated revert disconnects first, and removes in a second change. Both are checked against `--drop-state` before the first.
