# A replica lacked waves whose holders had left

**Found by** a model tester.

**How it showed.** Two nodes of five missed writes. During their refill two others were drained and a third disk was replaced, each as `can_lose` allowed. A named sink got 410.

**Cause.** A gap of waves that never came did not count, as enough others had saved them. Those had left.

**Fix.** Such a gap counts if any member has joined or left since.

**Cost.** A node that lags is no replica for a moment after such a change.

**Test.** `a_missed_wave_counts_once_the_members_have_changed`.
