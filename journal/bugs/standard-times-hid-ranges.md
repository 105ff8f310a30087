# Ranges that are spelled like standard times were read as offsets

**Found by** a model tester.

**How it showed.** `2027-01-05T08:00-09:00`, `T09:00-10:00` and `T10:00-11:00` landed ten to twelve hours late.

**Cause.** After a `T`, a dash was an offset unless some row could have none.

**Fix.** Unless a row runs backwards, the file is refused if one time begins where another would end, or if one could be a range of up to an hour and `--time-zone` has another offset.

**Cost.** A file of early hours from two neighbouring zones needs seconds in its times.

**Tests.** `import/misread_tests.rs`.
