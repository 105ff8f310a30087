# Three slips of the commands

**Found by** model testers, as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `write f -1e-5` was taken for flags | The parser knows no sign in an exponent | Such a word gets a space before it, which JSON ignores | `a_negative_value_with_an_exponent_is_no_flag` |
| `sim --log` into `head` ended with 1 | The closed pipe ended the run | The run goes on unprinted, so its exit code is still its verdict | `a_reader_that_has_left_fails_no_simulation` |
| A backup that was killed left a `.tmp` file | Only an orderly end removed the draft | The draft has no name until it is whole. A file system that cannot do that, such as NFS, is as before | `a_backup_that_is_killed_leaves_no_file` |
