# A restore took a former cluster's backup

**Found by** a model tester.

**How it showed.** `--adds-to` accepted the backup of a pilot cluster. A restore of both files gave the pilot's total of 300, not 7,000.

**Cause.** Archives named no cluster, and the highest wave counted as the newest.

**Fix.** From version 5 on, the first section names the cluster, and both commands refuse files that differ in it. The newest goes by time, which also serves earlier formats.

**Cost.** The first backup of a restored cluster must be a whole one.

**Test.** `version_5_names_its_cluster`, and `files_of_different_clusters_are_refused_by_name`.
