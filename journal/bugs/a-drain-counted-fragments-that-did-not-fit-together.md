# A drain counted fragments that did not fit together

**Found by** a model tester.

**How it showed.** Two nodes joined nine while others were paused, and six were drained. Two lost disks of the five then cost a named sink its history, with `can_lose` at 2.

**Cause.** After a change of the members, a refill gives all a new code. Those that were away kept only their old fragments, and nobody knew. The drain counted holders of three codes together.

**Fix.** The index notes the *cut* of each fragment (`protocol/cuts.rs`), and the audit tells it. A leaver stays until enough hold one cut, and the leader gives all the split waves again. It needs cluster version 5, and what came before counts as one cut.

**Options dropped on paper.** A list in the leader of who missed a refill would not outlive an election. Whole copies for newcomers would take 38 times the room on 150 nodes. Waiting for all would leave an emptied disk empty beside a dead member.

**Cost.** A drain may write the history again. A refill no longer widens a code that still suits the members, unless that is of whole copies.

**Test.** `a_fragment_that_came_after_the_members_changed_fits_no_earlier_one`.
