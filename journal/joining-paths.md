# Joining the paths of an amount

**The problem.** With ten layers of "a subtotal plus a percentage of it", each amount arrived 1,024 times. Equal pieces were condensed already, but float weights make each one differ.
A float term is rounded once, as value × factor. Corrections cancel exactly only because each path's term comes back as it went.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Exact factors, as sums of floats | Each weight would double the pieces of every float graph, and nothing booked by version 4 would cancel. |
| Flatten the weights in the graph | A sum would need the amounts of signals that its engine does not hold, and an edit of one weight would rewire all sums after it. |
| Join alike pieces in every sum | Two meters with equal values would be joined only if they came in one wave, so ordinary graphs would depend on the order. |
| Refuse deep webs | Ten surcharges are an ordinary invoice. |
| Join only where paths meet more than four times | Chosen. Graphs with up to two such layers keep their exact results. |

Counting all paths from all signals is quadratic in a chain. So each sum remembers one signal that reaches it most often.

**What failed.**
- The first check filled the graph's cache of demands before an edit had its dates. Hundreds of drawn edits then went wrong.
- Joining floats that had passed only plain sums made a factor infinite after 1,024 layers, where it had been exact. Those stay apart.
- An emptied group kept 3e-14, in 1 of 120 drawn cases. The first guess was a wave that adds an amount, takes it back and adds it again, so equal factors now cancel first.
  The second was a pull that sums an amount on one path, so a pull now takes each. The cause was the same in the wave itself: the last share told only sums, which were not joined.
  All totals behind such a sum now tell each amount.

**What is refused.** An int divisor nests its terms, so they cannot be joined. A `count` or `peak` tells updates apart, and a bill counts one doubt for each piece that has no price.
Such graphs may have 32 paths. One that is running keeps what it has.

## Floats are no longer joined in new graphs
A joined factor is a rounded sum, so an amount is taken back exactly only if the same paths meet again. A back-dated weight restates only some of them, and over eight equal events in a wave are summed with each other.
Either left about 1e-16 of an amount, which shows once a period should be 0.

| Option | Why not |
|---|---|
| Restate all paths after an edit, and count equal events by their common divisor | It mends those two. But two prices of one amount can still share a factor by chance, and nothing in a piece says which amount it came from |
| Exact factors and products | 53 more bits for each layer. Sums are exact only down to the smallest float, so a rest comes back at about 20 layers |
| **Refuse over 32 paths that have a float weight or price** | Chosen, against the table above. `linear` with 1.07 is the same layer along one path, and its share can stand beside it |

Sums that run already stay joined, since what they have added can only be taken back in that way.
