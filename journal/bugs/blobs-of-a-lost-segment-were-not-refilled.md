# The blobs of a lost segment were never refilled

**Found by** a model tester of storage.

**How it showed.** Two nodes each lost a file and said that their history was whole. The loss of two other disks then cost a named sink its
history.

**Cause.** The start ignored the summary of a file that was gone. Only that file's own blocks became a gap, and its blobs are named by later
blocks.

**Fix.** A summary without its file, or with a shorter one, counts as rot of that segment, unless the history has let go of it. All blocks
that may name its blobs become a gap.

**Test.** `the_block_that_names_a_blob_of_a_lost_segment_is_a_gap` in `log/store/tests.rs`, and
`tests/finds/storage/missing_segment_leaves_blobs_unrepaired.py`.
