# `--adds-to` passed a damaged backup

**Found by** a model tester.

**How it showed.** A file that had lost its last tenth was accepted. Two backups that were joined into one file restored the first.

**Cause.** The command read only up to the contents, and nothing looked past the last block.

**Fix.** It reads each earlier file to its end. Bytes after the end of any archive are refused.

**Cost.** An export that is added to is read whole.

**Test.** `one_that_is_added_to_must_be_sound_to_its_very_end`.
