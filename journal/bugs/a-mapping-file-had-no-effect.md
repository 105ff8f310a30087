# A mapping with `from` and `to` had no effect

**Found by** a model tester.

**How it showed.** The import succeeded, and the present contract did not hold.

**Cause.** A reading with an end is due at its end, and nothing on its way asked whether its source is a mapping.

**Fix.** Nodes refuse an interval for a mapping, from any client. Dropping the end unasked would let a contract that has ended hold on. `Resolve` tells which sources are mappings, so `import` refuses the file and a connector sets only that reading aside.
Nodes of 0.4.0 do not tell, so there both refuse an interval of over a day that has not ended, for any keyed source of ints. Fetching the graph would need the right to read everything, and the user's kinds.
A source that becomes a mapping later has taken its intervals already. Under version 5, those that it still holds lose their ends and count from their starts, also after `upgrade finish`.

**Cost.** A program that writes intervals to a mapping gets 400.

**Tests.** `import/misread_tests.rs`, `tests/runtime/misfits.rs`, and the scripts `import/mapping_on_old_nodes_has_no_effect` and `import/mapping_with_an_end_has_no_effect`.
