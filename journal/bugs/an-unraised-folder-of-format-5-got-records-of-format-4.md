# An unraised folder of format 5 got records of format 4

**Found by** reading, before any release had it. A node that waits for the raise wrote format 4 whatever its folder had, and summaries of that format have no cuts and no tombstones.

**Fix.** Until the raise, the store writes its folder's own format.

**Test.** `a_folder_keeps_its_format_until_the_raise`.
