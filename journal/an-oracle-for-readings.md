# An oracle for readings

**Problem.** The engine got dated changes that can be taken back, and nothing checked them but its author's own examples. The
simulator's dates had been switched off.

**Options.** Working every value out anew from all readings is the plainest check, and `checks/promises/readings.py` and
`tests/any_order.rs` do that. The oracle cannot: it also verifies benchmarks, and it must follow a change of the graph, after which a
reactor has seen only some of a source's readings. So each of its reactors keeps all that it was given, and goes through that again from
the earliest time that changed. Undated updates still pass as one count and one sum for each source. I did not time the plain way there.

**What is independent.** Sources, `total`, `count`, `window`, `peak`, `bill` and `so_far` were written from the specification, before I read
the engine's code. So was `register`, but its rule had gaps (does a repeat of the high clear a doubt? when does a long dip end?), which I
filled from the engine, as I did its bound on undated updates. `tariff`, `close`, `energy` and floats run as instances in the oracle.
`any_order.rs` checks those against plain sums.

**What it found.** Of 3,000 random graphs, 206 differed at first, and more once sources could start empty.
- `peak` took a register's undated increments as final, though a late reading can split one. It also closed entries that a later change
  of the same wave took back (1 seed in 6,000).
- `register` forgot readings that were dated ahead, and put the next undated update after them.
- `bill` gave undated amounts that came while the price was missing the present price, not the late price of their own time. It also showed
  an error until its next news if the first price was dated a second ahead.
- `so_far` lost the growth of the wave in which its total first had a value.
- A `window` that had been made longer left out late readings from before its last run, not just those before the last that had expired.
- A bill's history has one price for a millisecond. With an undated amount and then an undated price in two waves of one millisecond, any
  late price moved the amount to the second wave's price. Keeping the wave in the history would be exact, but costs every undated bill
  memory. Such an amount is now final at the price that it got, and the oracle has the same rule.

**Left open.** Nothing says what a late reading costs after a change of the graph has redefined its price. The engine uses the new
definition. Drawn changes therefore leave such prices alone when the traffic has dates. The oracle does not know the bound on a bill's memory.
A single amount × price beyond 64 bits loses its date on the way to `so_far` and `close`, so graphs with periods get no extreme values.
[Prices of the past](prices-of-the-past.md) took these up.

**Cost.** Halvard's undated storm on two threads of a busy machine, best of 12: 2.02 million updates a second before and 2.06 after in
waves of 1,000, and 10.6 before and 8.3 after in waves of 100,000. Each key now keeps a time beside its value. Dated, it is 0.2 to 0.8.

**Wrong guess.** The first run showed no difference at all, and I nearly believed it: my loop caught each seed's panic, and the test
harness hid the output.
