# An edit outran the gauge of memory

**Found by** a run of `operator/edit_exhausts_memory` that failed once.

**How it showed.** A node that was low on memory reached 403 MB of its 400 in an edit.

**Cause.** Cells are restored one by one, but what they freed went back only at each gauging, 250 ms apart.

**Fix.** A node that is short of memory gauges every 20 ms. In three runs of each, on a busy machine, the edit added up to 33 MB before, and up to 20 MB now. The processor time that this costs was not measured.

**Tests.** That script.
