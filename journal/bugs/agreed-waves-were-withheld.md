# Waves that two copies agreed on were withheld

**Found by** a model tester.

**How it showed.** One copy differed, no node failed, and a live sink got `history_gone`. It happened after an earlier disagreement, and during moves.

**Cause.** There were three. The leader took two runners that were starting again for lost. A runner gave up for good when the deciding ballot was 300 ms late. And a moved runner's successor had no vote even on the waves that the old one never got.

**Fix.** The leader waits while a live voter has yet to decide. A runner only reports its doubt, and goes on counting. The successor votes from the old runner's last wave on. See [two of three](../two-of-three.md).

**Cost.** A doubt proves nothing. So where two copies differ and the third hangs in the same wave, that wave is now withheld.

**Tests.** `nor_does_it_while_its_cell_moves`, `a_runner_that_has_retired_has_no_part_in_the_waves_that_it_never_got`, and the model of juries.
