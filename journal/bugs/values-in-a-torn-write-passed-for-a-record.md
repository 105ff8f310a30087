# A client's values in a torn write passed for a record

**Found by** a model tester of storage.

**How it showed.** Twelve integers of a batch spelled a record's header. The nodes died while writing it, and none started again: "format
version 9".

**Cause.** After unreadable bytes the start looks for a record at every offset, also inside the torn one. Other values could have spelled a
false checkpoint or roster.

**Fix.** Each record begins with eight bytes that are drawn for the folder and never leave it. What follows unreadable bytes counts only if
it has them. They are compared before the checksum, so many false headers cannot make the search slow either. Skipping the length that the
torn header claims would not do, since a power cut can lose the header and keep the body.

**Test.** `nothing_inside_a_torn_record_is_believed`, and `tests/finds/storage/values_in_torn_write_stop_the_start.py`.

**Cost.** Eight bytes a record, in format 3.

**Left.** A write that an earlier release tore has no such bytes. A false version in it no longer stops the start, but a well-formed record
of formats 1 to 3 would still be believed.

**Expected to fail.** That script with `--from-0.2.0`: all three disks count as damaged, and `recover` asks for `--accept-loss`. No fix was tried.
