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
- Joining all that a wave adds left 3e-14 in an emptied group, in 1 of 120 drawn cases. A wave may add an amount, take it back and add it again. Equal factors now cancel first.

**What is refused.** An int divisor nests its terms, so they cannot be joined. A `count` or `peak` tells updates apart, and a bill counts one doubt for each piece that has no price.
Such graphs may have 32 paths. One that is running keeps what it has.
