# One editor starved another

**Found by** a model tester of the fixes.

**How it showed.** While a script sent one edit after another to the leader, an edit that was sent to another node waited for as long as that went on, here 25 s.

**Cause.** The leader forgot a change that had to wait. Its node asked again a second later, and by then the script's next edit had begun.

**Fix.** Nodes whose changes wait get a place in a line (`control/editors.rs`). One keeps it while it plans its edit anew, and loses it after 2 s without asking.

**Cost.** Editors on several nodes get under two edits a second between them, where a tester had got nine. Those on one node share its place. One that gives up can hold up the next for 2 s.

**Test.** `operator/one_editor_starves_another`. The edit took 1.3 s.
