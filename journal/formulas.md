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

With that, all 1,500 seeds pass. One flaw is left: the mark is sticky if amounts had waited, or if an update left their price failing, since a forgotten price may have changed unseen. The mended bill then needs a `fallback_price` to clear it.
A cost of its own for "failed" would end that.

The oracle allows this error only in a bill of which an amount has really met a failing formula over a tariff.

### In the simulator

Of 200 seeds with failing prices, 11 ran for over 45 s, and three of those for over nine minutes. In the one that was traced, the oracle was looking for the next good price of each amount through all later updates.
One seed showed a bug that is open. A bill of intervals was unknown in one engine that had the whole graph, and had a number in the cluster. Amounts without a price are kept in a pile, where a span cancels only its exact opposite.
So we guess that the two cut a span differently. The pile was built for prices that stay forgotten, and a cost of its own for "failed", with amounts that are read again from their series, should end this too.
Until then the simulator draws only prices that do not fail, and `graph.failing_prices` brings the others back. The tests of facts draw them all.

## Before the upgrade is finished

The first version marked kinds with the rules that brought them. Quarters and `day_from` are new params of old kinds, so a kind now answers that for its params, and one check serves both.

## Unfinished

- The simulator's pattern `formulas` is at 0%, so only seeds from 500,000,000 draw it. With steady prices, 33 of the first 35 pass, and 500000017 and 500000023 did not end within 90 s in a debug build on busy cores. Trace those, sweep some hundreds, and set it to 25%.
- [`stricter-oracle-checks.patch`](unfinished/stricter-oracle-checks.patch) lets only an interval that still counts excuse setting aside a young one, and has the oracle confirm the refusal for which the simulator's operator gives up a change.
  The invoices' seeds with expiry and 33 seeds with keys pass with it, and 900000004 did not end in time. No seed is known to reach the second check.
