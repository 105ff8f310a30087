# After the clocks fell, a `window` added the correction of a reading that had left

**Found by** a model fixer, from the code.

**How it showed.** A reading of 9 left a window by clocks that were ahead. After they were mended it was corrected to 12, and the window showed 3 of it.

**Cause.** After a fall the window [takes readings again](mended-clocks-misled-a-window-and-a-peak.md) for times that had left. It got only sums by date, and could not tell a correction from a late reading.

**Fix.** It gets the dates of the corrections too. One for a time that had left before the fall makes it show an error, until that time has left again.

**Ruled out.** Leaving the correction out, as its reading may have come after the fall. Only a window that kept each reading could tell, and it would then cost as much as a `peak`.

**Cost.** Two numbers in a window's state. The error also shows if the corrected reading did come after the fall. It lasts `ms` at most.

**Tests.** `a_window_shows_no_part_of_a_reading_that_left_before_the_clocks_fell`, and `tests/finds/readings/window_adds_a_stray_correction.py`.
