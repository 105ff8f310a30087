# Readers that stopped took all memory and scans

**Found by** a model tester, in 0.4.0.

**How it showed.** 220 subscribers kept 3.1 GB, and 40 readers of a series 4 GB. One holder's 32 slow reads shut out all others. Refused connections were not counted.

**Cause.** Snapshots and gathered sums were under no limit, dropped sinks kept their frames, and scans knew no holder.

**Fix.** All are in pools with a share for each holder. When memory is short, dropped sinks' frames are freed, and a sink that has stood for a minute within a large frame is ended. Every refusal for overload is counted.

**Cost.** Answers to gRPC reads, and long ones over HTTP, are copied once more and pass a task. A frame that many holders share counts for each.

**Test.** The tests of `crates/node/src/shares.rs` and `readers.rs`.
