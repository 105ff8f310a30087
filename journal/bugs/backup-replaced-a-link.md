# `backup` replaced a symbolic link

**Found by** a model tester of the operator's tools. A model tester as a newcomer had suspected it.

**How it showed.** The command reported success, and the file behind the link kept the old backup. By the same code it would have replaced a pipe or a device.

**Cause.** The draft was renamed onto the path, whatever was there.

**Fix.** Links are followed, also to a file that is not there yet. A pipe or a device gets the archive after it has been checked, and the message then goes to the standard error.
Keys and `cluster.json` are written by the same function.

**Cost.** A backup into a pipe needs room in `TMPDIR`.

**Tests.** `an_archive_goes_through_a_link_and_into_a_pipe`, and `tests/finds/operator/backup_replaces_a_link.py`.
