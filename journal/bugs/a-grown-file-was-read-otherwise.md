# A file that 0.4.0 read otherwise counted twice once it had grown (open in part)

**Found by** reading.

**How it showed.** Ranges like `08:00-08:15` gave 600 for 300.

**Cause.** The refusal knew a file only by its bytes, and a record does not name its release.

**Fix.** An import of such a file leaves a mark. Without the mark, any record of that name which the rows do not fit is an earlier release's, and the file is refused.

**Left.** A renamed file. 0.4.0 recorded a file of readings only under hashes of its name. What it misdated looks like any other readings of those times, so only refusing every such file on every cluster would do.

**Cost.** A job that imports new files of that sort under one name needs `--imported-through 0` once.

**Tests.** `import/range_file_counts_twice_after_upgrade --grown`. With `--renamed` it is expected to fail.
