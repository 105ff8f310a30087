# A division went on summing after the upgrade

**Found by** a model tester.

**How it showed.** After `upgrade finish`, a plain `peak` of a division showed 2 where a fresh cluster showed 36.

**Cause.** A quotient decides at its first amount whether to sum by quarter hour, and version 4 had decided so.

**Fix.** It keeps amounts apart from the end of its last sum on. Rises that version 4 has cut stay cut, since the quotient has only their sums.

**Test.** `upgrades::mending::a_peak_of_a_division_sees_whole_rises_once_the_upgrade_is_finished`.
