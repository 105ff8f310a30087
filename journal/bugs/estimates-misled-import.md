# Estimates made `import` undo a correction, or leave one out

**Found by** a model tester of the connectors. [An earlier fix](returns-to-a-value-were-misjudged.md) caused 1 to 3, by counting rows of any quality among a reading's values. Here e7 is an estimate of 7.

1. **5, e7, 5 undid a written 7,** at once or at the file's next edit. It passed for a return, though the estimate never stood. Only rows that no row above outranks now count.
2. **e7, 5, 7, 5 undid a 7 that was written after 5, 7, 5.** Its longest mark, of 7, 5, 7, 5, was new. A return now also leaves a mark of its actual rows alone, and either shows that it is known.
   That mark has a name of its own. Under the same name, e5, e7, 5 would have hidden the new return of e5, e7, 5, 7, 5.
3. **An unchanged file left the marks of its earlier returns again at each run:** 14 s and 50 MB for 5,000 readings of 17 values. One mark now says that those of up to 1,024 returns are left.
4. **After 9, e7, an actual 7 was left out.** The estimate had been told as a replaced value. As in 1, only rows that stood are told now. 0.2.0 was right.

**Cost.** One more mark for each return among actual rows, and one more look-up for a reading that ends with one. An edit that shifts a file's returns leaves their marks again.
After 9, e7, another file with only e7 now replaces the 9, as it does after a 9 alone, and did in 0.2.0. The cluster keeps no quality, so it cannot tell that from 4.

**Tests.** `estimates_neither_make_a_return_nor_hide_one` and `an_unchanged_file_does_not_mark_its_returns_again`. In `tests/finds/import`: `estimate_makes_a_known_return_new.py` with its flags, and `ignored_estimate_keeps_an_actual_out.py`.
