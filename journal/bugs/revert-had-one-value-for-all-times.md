# A revert had one value for all times

**Found by** a model tester.

**How it showed.** The revert of a slip billed 350 for 300, or charged next month's price today. That of a moved date answered `no change`.

**Cause.** The undo had only the latest value of each param.

**Fix.** The log keeps [what the edit overwrote](../edits-go-by-names.md#reverts), and a node makes the revert from that. An entry of version 6 is refused if an earlier change may have been overwritten.

**Cost.** An entry has up to 256 KiB more, within the log's 1 MiB. The command needs a node of this release.

**Tests.** `edited::timelines`, `edited::by_name` and `change_log`.
