# Dated edits

## The problem
An edit had a wave and no date. So a reading that came a day late went to whoever had the meter when it arrived: 150 and 210 for two tenants
who owed 360 and 0. Rule set three mended this case by case, with tenures, formers, former prices and handovers, each of which guessed a part of
the graph's past from states. Each mend left the next case open, such as a move in two edits, or a correction more than 16 readings back.

The graph now records the fact: from when each wiring and each part of a price holds. `crates/graph/src/graph/dates/` has it.

## What is recorded
**Whole definitions for each stretch of time** was the first plan, and was dropped on paper for two reasons. A sum of 200,000 inputs that is edited a
thousand times would keep a thousand lists. And a plan that is back-dated past a meter's swap would overwrite the swap, since the new definition lists the new meter.

**One step function for each reactor and input** is what was built. An edit sets only what it changes. Prices have one for the signal that is read, and one for each
stateless part. Params merge by key. Inputs that never changed take no room.

## The date is known too late
A program is made and unpacked by every node while waves go on. Its wave, that wave's clock, and whether an input has ever had an update are known only in the hold.

| option | why not |
|---|---|
| make the program again in the hold | writes would wait as long as a whole edit takes, which is seconds for a large graph |
| put the date in each signal's state, as rule set three did | every engine that prices or pulls needs all of them, and so the states of signals that it does not hold |
| take the clock when the edit is begun | undated updates between then and the hold would have to be moved, and most are not kept |

So the graph holds what was before the edit, and what the edit would make of it for all times. A *settlement* of a few bytes says where to splice the two. It travels in the view, and is stored in front of the
program in its first checkpoint. What engines hold, and the order of signals, are worked out from both sides of the splice, so they depend on no date.
A former input therefore stays in the record even if it turns out to be wired at no time.

The settlement also has the wave's number. Engines restate in exactly that wave, so no flag is saved, and a restart or a new cut cannot repeat it.

## Undated updates and wrong clocks
The first version wired an undated update by its wave's clock. The oracle's author saw that this breaks: if the clocks are a day ahead at an edit and are then mended, an added
`total` counts nothing for a day. Clamping each update's clock between the dates of the edits around it was proposed. It fails with one edit while the clocks are ahead and one after they fell,
since the second would change the date of updates that are counted already. So undated updates go by wave time, which never falls, and readings by the clocks. A record has a second step function only where those differ.
The leader waits for wave time to advance before it switches, since two waves can share a millisecond.

## Repeating an edit with another date
Someone who forgets `--from` repeats the edit with it, and that used to answer `no change`. Now what a `rewire` or `retune` names holds from the date even if it is in force.
The same for a whole entry was dropped: a resent request would then back-date all of that reactor's later swaps, so a repeat would do harm.

## Refusing a bill of a sum
A `bill` of a `sum` of meters takes each new value of the sum for an amount. The contract defines that for undated updates, so a founding graph may have it, and it shows an error at the first dated reading.
An edit that brings it anew is refused, since that tells the user before any bill is wrong. The rule is uneven, and the even ones were worse: one breaks the contract, and the other lets the mistake through.

## Removed signals
A removed tariff's definition is kept under a number past the graph's signals, since changing a plan and deleting the old one is routine. Keeping a removed source's readings would need a
hidden signal with a cell, which `--drop-state` says the user does not want. So what needs those is a named error.

## Inputs whose place has a meaning
Removing a bill's price and adding another used to make the meter the price. The first mend paired removed and added inputs in order. That guesses: a list of a meter and a price, given in the other order,
again bills by the meter. So such a rewire is refused, and `replace` names both inputs.

## Replaced signals
A signal that takes another's name with another kind was first a new signal, with its definition for all times. A bill that was added later then priced earlier readings by the new `initial`:
7 where 20 had held. And replacing a quarantined price, which is the remedy that the manual gives, dropped its values in the waves and made its bills unknown.
So the name keeps its past as a price: the old formula, or the record of its values if the type is the same. A replaced source's readings are dropped, and its times are a named error.

## What the first run on real processes showed
The engine's tests passed while three things kept a released cluster from coming through. Each lay between the graph and the rest.

- The leader gathers the dates of format 3's edits in a hold of its own. That looked like a new cut that changes nothing, and was skipped, so an edited cluster never raised its rules.
- A variant that was added to `Value` changed the shape of every user's state with a `History`, and nodes refused their own code. The shape now lists the released variants only.
- A node planned an edit by the rules that it had, and before the raise those knew no date. It now waits.

## An earlier release's edits cannot be told afterwards
Migration by difference takes the graph of the upgrade for the graph of all earlier times, and puts the rest into opening balances. We hoped that an operator could repeat a move by 0.2.0 with its date,
so that old corrections find their tenant. The bills then showed 22,000 and −20,000 for 2,000 and 0, since the balances had the move already. So such an edit is refused, and the correction stays set aside.
