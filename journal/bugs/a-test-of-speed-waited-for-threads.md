# A test of speed waited for threads

- **Found by** CI, in which `many_columns_and_many_unknown_meters_take_no_time` went over its 30 s on busy cores.
- **Cause.** In unit tests the importer's sorter spills every 2 kB, in place of every 32 MB. With this test's 120,000 rows it started and joined 9,900 threads, one after another, and each waited for the scheduler. `strace -c` showed it. The program itself starts none for such a file.
- **Fix.** That test sorts with the program's own chunks. Its files and its limit are as they were.
