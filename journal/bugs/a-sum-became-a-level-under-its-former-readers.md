# A sum became a level under its former readers

**Found by** reading the code.

**How it showed.** A `close` had read a `sum` of registers. An edit added a `max` to that sum. Corrections for the close's times then changed nothing, without an error.
A `bill` fared the same if the sum got a `total`, and so lost its increments.

**Cause.** What a reader takes of an input follows from the present graph, for all times. Only replacements were checked for readers that hold past amounts.

**Fix.** Such a rewiring is refused too, with the same remedy.

**Cost.** None.

**Test.** `keys::late::no_rewiring_cuts_a_former_reader_off_from_late_readings`.
