# A drain trusted fragments that nobody had read

**Found by** a model tester.

**How it showed.** A bit flipped on two nodes of five, and two others were drained before the scrub came by. The stripe was unreadable, with `can_lose` at 1.

**Cause.** A listing tells only the names of files. The model assumed that the harmed are a minority of the new side too, which no operator can know.

**Fix.** An audit (`control/stripes/audit.rs`): before a member leaves, the others read all their fragments and their log, and count only then. It needs cluster version 5.

**Cost.** A drain or an eviction reads every disk once. The log is read at up to 320 MB a second, so 8 GiB add about half a minute.

**Test.** The model `stripes --without audit`, and `a_member_leaves_only_on_the_word_of_those_that_have_read_their_fragments`.
