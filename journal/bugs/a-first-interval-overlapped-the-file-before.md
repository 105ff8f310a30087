# A first interval overlapped the file before

**Found by** a model tester.

**How it showed.** Two files with stamps up to 2 s late, imported with `--interval-end auto`, gave 1,500 for 1,600.

**Cause.** A meter's first interval was as long as its second, and could reach into the last of the other file.

**Fix.** If the stamps are uneven, it is shorter than the shortest like step, by their spread and at least by a hundredth. To ask the cluster for each meter's last end would need a right to read, and would fail if the files come in the other order.

**Cost.** `gaps` lists those seconds, unless a row without a value gives the start. A short file whose own stamps are even cannot know that the other's last was late.

**Tests.** `ambiguity_tests::no_first_interval_reaches_into_the_file_before_wherever_uneven_stamps_are_parted`, and `import::no_volume_is_lost_between_two_files_with_uneven_stamps`.
