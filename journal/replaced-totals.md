# What a replaced total leaves to its successor

An edit replaces a reactor whose kind or type changes. Its readers may keep their state, with all that it gave them. In 0.4.0 the successor was wired to those readers for all times, and to its own inputs from the edit on.
Testers showed both halves to be wrong: the first [rewrote the past](bugs/a-namesake-was-wired-for-all-times.md), and the second [dropped late readings](bugs/a-late-reading-stopped-at-a-replaced-total.md).

Only the last of these options was built.

| Option | Why not |
|---|---|
| Refuse every replacement under a reader that stays | A tariff that goes from 30 to 30.5 would need a new bill and new invoice lines. |
| Turn late amounts for the old times into errors | Each dial's next rise begins before the edit, so every meter's open period would be an error. |
| Keep the old reactor under a hidden name | States, the meters of amounts and invoices all go by names, and sinks would see it. |
| Convert the state | Each pair of kinds needs its own conversion, and a `sum` has no numerator to give. |
| Hand on the dated wirings, and no state | Chosen. |

A sum or a bill keeps no amounts. It works them out from its inputs' facts and its dated wirings. So a successor with the same wirings makes the same amounts for the past, and its readers need not learn of the change.
A `lookup` in such a bill's price goes to floats with it, and must hand on its plans too. The first attempt missed that, and the bill became unknown.

It does not work for a group or a division of ints, whose past amounts are in their state, nor from floats to ints, nor between unrelated kinds. Those were removals at first, and late readings for the time before reached nobody.
They are now refused, since only the old reactor can make those amounts, and users can keep it by giving the new one another name. The refusal is narrow: the total has had updates, a source behind it stays, and a reader that stays holds its amounts.

One state does matter: the sum of all amounts, by which a later divisor rounds. A `sum` keeps none, and keeping one would cost 24 bytes a key. Pulling it from the readings fails once they have expired.
So the successor takes it from its inputs' values where those are just its amounts. The graph records where they were not, and refuses a first divisor there.

## Where the past is gone

A user's kind cannot be refused in the same way, since replacing it is how a quarantine ends. And what 0.4.0 has replaced is past refusing.

| Option | Why not |
|---|---|
| Give the successor the former's wirings | New code would take back amounts that the old never gave. Its value would count late readings and not timely ones. |
| Rebuild the wirings of a `sum` of 0.4.0 from its definition, which is kept for prices | That was the plan. But a definition holds for all times, even if the sum was added for a new tenant, and the readers' own dates were dropped. A correction could go to the wrong customer. |
| Set the reading aside at its source | Its other readers can count it rightly. And a dial's next rise still begins before the edit. |
| Make the successor unknown | Only a bill has a param that ends that. One old correction would stop all of a key's later statements. |
| The successor lists the amount as set aside | Chosen. A `close` does the same for amounts from before an earlier release's periods. |

The graph now records these totals. For those of 0.4.0 it does so once, at the upgrade, since later edits leave the same traces without the loss.
An input that the former had and the successor lacks has no way to it. Version 5 refuses that. For a total with state, 0.4.0 did not even record which inputs those were, so such a replacement stays a removal for them.

## What is still open

These options were judged by reading the code, and none was built.

| Bug | Option | Why not |
|---|---|---|
| The successor lacks an input of the total that 0.4.0 replaced | Give it that input at the upgrade, wired at no time | The upgrade keeps its cells, and a new dependency can make a cycle among them. For a total with state, any signal that some reactor has lost would be a candidate, and a wrong one changes what the successor keeps. |
| | Let the lost input list the amount | It would call an amount set aside that it has counted, and `import` would report that as a failure. |
| A tariff that went to floats is not dated back by a later edit | Let its readers' past prices name the successor, which already keeps the former's definition | It looks right. But the oracle takes the two for different signals, as the engine does, so both must change together, with a full sweep of seeds. |
| A new meter's mapping reaches into the past of a removed signal | Record in each part whether an unmapped key has had amounts | It changes the saved state of groups, and version 4 left no such record. |

A `close` whose bill comes to floats is replaced, and begins at the edit's date. Under 0.4.0 it was wired to the new bill for all times, so dating the bill's own wiring back also filled the `close`. Now the bill keeps its past, and it is the `close` whose wiring must be dated back.
Test: `edited::prices::a_close_that_comes_to_floats_with_its_bill_gets_the_periods_since_its_own_date`.
