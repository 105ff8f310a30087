# Stricter imports broke good files and repeated ones

**Found by** a model tester, who compared 0.4.0 with the fixes of misread files.

**How it showed.** NEM12's `--withdraw-gaps` filled a source's `remember`, so a revised month was set aside. A file that 0.4.0 had read otherwise counted twice or undid a correction when it was imported again. One early time cost a meter its repeated hour. Python saved rounded `float32` as ints. Seven kinds of good file were refused, and two stray quotes still hid a row without a value.

**Cause.** Each empty day sent 288 withdrawals. Progress goes by the rows as read, so the same bytes looked new. A meter stayed ahead for good. Python held all floats to 53 bits. The checks of offsets, titles and quotes were too coarse.

**Fix.** Only a keyed source gets withdrawals in steps of 5 minutes. A file with ranges, INT96 times and a zone, or `--created` is refused if its bytes gave other readings under that name. A meter's last unambiguous time tells whether it is ahead. Python goes by the floats' width. The checks are narrower, and Parquet's text is decoded as bytes.

**Cost.** A source without `per` keeps shorter intervals that begin within a withdrawn one. A record does not name its release, so such a file also needs another `--name` after a change of flags. One that has grown or was renamed is not recognised.

**Tests.** `import/misread_tests.rs`, `import/input/parquet/tests.rs`, the connectors' `folds.rs`, `test_arrays.py`, and the scripts `import/range_file_counts_twice_after_upgrade`, `import/nem12_created_undoes_a_correction` and `import/nem12_withdrawals_use_up_memory`.
