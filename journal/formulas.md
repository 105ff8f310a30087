# Logic as text: `formula` and `model`

## The problem

No standard kind divided two signals. A new user's four small formulas took a Rust crate, a build of ten minutes and a restart of every node, and as users' kinds they ran on three nodes with a jury.

## The evaluator

An earlier study timed `hypot(p, q) / rating` in libraries, on one busy machine:

| Library | ns | Added MB | Drawback |
|---|---|---|---|
| own tree, with winnow and libm | 25 | 0.07 | the evaluator is ours |
| exmex | 41 | 0.1 | its default parser lacks comparisons |
| fasteval | 48 | 0.1 | untyped, last released in 2020 |
| cel-core, cel, rhai | 350 to 444 | 3.5 to 6 | refuse `2 * p`, or compile `1 + true` |
| evalexpr | 461 | 0.3 | untyped, AGPL |
| wasmi, wasmtime with fuel | 88, 19 | 2.3, 12.4 | users need a compiler |

We built the first. winnow only cuts the tokens. The grammar is one short method for each level, since each refusal needs its own column and words.

- **A chain is a list.** 4,096 bytes hold a sum of 2,048 terms, which as a binary tree would recurse that deep in evaluation and in `drop`. So operations that group leftward are links of one node, and only the 64 nested levels use stack.
- **Three forms, one refusal.** The kind has a form for each `type`, and the registry reports the complaint of the form that read furthest. Each form therefore checks everything first and its own type last, so all three complain alike unless one fits.
- **A model keeps the inputs of a failed step.** "Retry when an input changes" cannot mean "whenever it runs", since a source's update with the same value runs its readers too.
- **No keyed operator of its own.** Both kinds run by key as any user's kind does, so the keyed engine needed no change.

## Speed

`--bench formula` changes one rating that 2,000 reactors read. Each figure is the median of 21 turns in ns for one run, engine included, with the two kinds in turn. The three runs were on a machine with more busy threads than cores.

| | The same reactor in Rust | `formula` |
|---|---|---|
| plain | 119, 152, 106 | 115, 136, 109 |
| by key | 1,537, 1,465, 1,540 | 1,388, 1,345, 1,425 |

The goal was at most twice the time, and the two are level, since the engine's part outweighs the tree's. So no bytecode was tried.
By key, nearly all of the time is the generic path, which restores and saves a reactor for each key. A keyed operator for `formula` is the next gain.

## Prices that fail at some hours

The oracle has a second evaluator, a shunting yard that works out every branch and carries failures as values. With formulas drawn as prices, 7 of 1,500 seeds failed, and two of those had a **wrong bill**.

The rule was: an amount whose price is an error takes the price at the next update. It had served because errors came from sources without a reading, and so lasted until an update. But `spot / rate` fails only in the hours in which a tariff's rate is 0.
Such an amount then borrows from an update past hours in which the price was good.

| Option | Outcome |
|---|---|
| Let an update reach back over its whole stretch | For `tariff * markup` with a yearly markup, that reaches forgotten amounts and makes a sound bill unknown. Not built |
| Scan the stretch for an error | The first stretch begins in 1970, which is 40,000 steps for each key. Not built |
| Try the formula at every combination of rates, and reach back if one fails | Built, in 80 lines. It is what failed in those 7 seeds. The price before a wave has a boundary at the update that is being undone. With an error that lasts, a boundary that changes nothing does no harm. Here the rate at that boundary was good, so the bill took back a cost that it had never charged |
| Take the next good moment, rates included | It would charge live amounts at a future rate, and no series holds those for a later correction. Not built |
| **No later price stands in for an error that can depend on the hour** | Such a time counts as forgotten, so the bill is unknown, names the date, and is mended by a dated edit, a late price or a `fallback_price`. It needs no reaching back, and no boundary matters |

The wrong guess was that only the reach was at fault. The rule itself was not a function of the facts.
One more thing had to be honest for the last option. A reactor that passes on an input's error claimed to do so for as long as that lasts. That is false if a formula among its other inputs may fail meanwhile.

With that, all 1,500 seeds passed. But "forgotten" was the wrong name for such a price, and left two flaws.

### A cost of its own

A forgotten price never comes back, and may change unseen. So its machinery was wrong for one that fails:

- Any update that left it failing marked the bill for good, as did amounts that had waited.
- Its amounts lay in a pile, where a span cancels only its exact opposite. A price that is mended in parts takes an interval back in other cuts than it came in, and the rest stayed.
  That would also explain the one seed in 200 whose replay differed from the cluster. That seed was not recorded, and 2,500 runs of the old code did not show it again.
- Over 4,096 amounts, or 256 of a key, marked it for good too.

`UnitCost::Failed` marks nothing. The amounts cost nothing, and are read again from their series once the price changes. A bill only has to know whether it has any.

| Option | Outcome |
|---|---|
| Net the pile of spans however they are cut | Not built. It keeps the limit on their number |
| One sum of doubts for a plain bill | Not built. A `fallback_price` needs the amounts' dates, and the saved state has no place for it |
| **A plain bill keeps their sums by quarter hour** | Chosen. Sums cancel in any cut, and the pile has them already. The price is that amounts which cancel within a quarter hour need no price |
| The same for a keyed bill | Built. 35 of 1,000 keyed seeds failed: readers got one doubt from the first such amount to the last, which spoilt sound periods, and my version left the amounts out of a series |
| **A keyed bill treats them as amounts that wait** | Chosen. Their doubts are exact, and their sums outlast the readings. They take no `fallback_price` |

The oracle now works out for itself which errors go by the hour. A bill must be unknown while it has such an amount, and a number as soon as it has none. Before, it allowed "unknown" for the rest of the run, and judged no key with such a plan.
A keyed price that is itself an error, and no source or lookup, is still not judged, with a formula or without.

### In the simulator

Of 200 seeds with failing prices, 11 had run for over 45 s. After each update of a failing price, the oracle priced all amounts anew, and looked for each one's next good price through all later updates.
It now goes back only to a time that had a price, and not at all if none has come. Seeds 496 and 592 went from over 120 s in a debug build to 3 and 5 s in a release build, where they had taken over 20 s.
500000017 and 500000023 were only slow: they pass in 9 and 4 s of a release build.

Half of the seeds with formulas now draw prices that may fail. With the pattern at 25%, 270 of CI's 1,200 seeds draw it, and the other 930 scenarios stay as they are. All 270 have the right values.
But the added signals shift their timing, and two were late in each of two sweeps: 904 and 468, and on later code 904 and 837. In 904 a reactor hangs again after a restart of all nodes, and the leader is destroyed before its quarantine.
In 468 all cells replay through tiny caches of pages. 837 was not traced. So the pattern is still at 0%, and [`formulas-in-all-seeds.patch`](unfinished/formulas-in-all-seeds.patch) turns it on.

## Before the upgrade is finished

The first version marked kinds with the rules that brought them. Quarters and `day_from` are new params of old kinds, so a kind now answers that for its params, and one check serves both.
