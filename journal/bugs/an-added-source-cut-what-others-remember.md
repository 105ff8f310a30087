# An added source cut what the others remember

**Found by** a model fixer, from the code.

**How it showed.** After an edit that added a 33rd source, each key forgot all but 4,000 of its 40,000 readings. A correction of an older one was set aside. The plan said nothing of it.

**Cause.** The default of `remember` went by the present number of sources alone.

**Fix.** The graph notes the sources that had a larger default, and they keep it. Only new sources get the smaller one.

**Cost.** Format 3 has a new part in graphs, of a few bytes for each default that sources have kept. A graph that has grown by edits may hold more readings than one that was founded so.

**Tests.** `an_edit_takes_nothing_from_what_a_source_remembers`, and `tests/finds/readings/added_source_cuts_memory.py` at 0.3.0.
