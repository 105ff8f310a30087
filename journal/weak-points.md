# Weak points of 0.2.0, and what became of them

A review of 0.2.0 listed where its documents promised less than the project set out to. A model then read each point against the documents, the tests and this journal, and ran nothing.
"Known issue" means a row in [that list](../docs/known-issues.md).

| Point | Fixed | Still so, and stated in |
|---|---|---|
| Old images of whole machines | [a minority no longer loses writes](bugs/old-images-lose-a-write.md) | more than a minority, and memory snapshots: [guarantees](../docs/guarantees.md#the-assumption-about-disks) |
| A false vouch, or `--accept-loss` | | [operations](../docs/operations.md#when-most-machines-have-restarted) |
| Readings that are too early or too old | | [readings](../docs/readings.md#what-is-set-aside) |
| A forgetful `register` or `close` | [`register` shows an error](bugs/meters-left-out-late-samples.md); [`close` forgets nothing](bugs/periods-overlapped-waited-or-were-forgotten.md) | what a `register` forgets, and periods that an earlier release forgot: [readings](../docs/readings.md#what-is-set-aside) |
| Bills and the past | [a later bill has earlier params](bugs/a-later-bill-took-todays-params.md) | unknown bills, and mended rates: [readings](../docs/readings.md#prices), and known issues |
| Quarantined and failing reactors | | [changes](../docs/changes.md#limits), [reactors](../docs/reactors.md) |
| Names that end, and jumps of the clocks | | [HTTP](../docs/http.md#writers-names), [guarantees](../docs/guarantees.md#other-assumptions) |
| Imports that count twice or wrongly | [two holders, most overlaps and most half lines](bugs/rows-without-identity-count-twice.md) | the rest: known issues. Gaps: [shell](../docs/import.md#columns) |
| What a broker drops or repeats, and Kafka's positions | | [connectors](../docs/connectors.md#mqtt) |
| The upgrade from 0.1.0 | | earlier readings: known issue. Lost states, and no way back: [backup](../docs/backup.md#formats) |
| Reactors that are not deterministic | | [reactors](../docs/reactors.md#determinism), and a known issue. Standard kinds: [settings](../docs/operations.md#settings) |
| Changed code and overflows that go unnoticed | [tagged types](bugs/release-builds-and-tagged-types-hide-changes.md) | `VERSION` and overflow: [reactors](../docs/reactors.md#new-code-for-a-running-kind). `flatten`: known issue |
| Alarms see only the ends of waves | | [shell](../docs/import.md), [graphs](../docs/graphs.md), [monitoring](../docs/monitoring.md#the-dashboard) |
| Jumps of sums, and slow time | [a jump is no growth](bugs/statements-lacked-growth-or-took-a-jump-for-it.md) | time at half speed: [monitoring](../docs/monitoring.md#clocks) |
| Another cluster, or a cut-off node, answers | | [guarantees](../docs/guarantees.md#other-assumptions), [changes](../docs/changes.md#limits) |
| Sinks lose their history | [full disks stop writes first](bugs/a-full-history-costs-a-named-sink.md) | known issues, [guarantees](../docs/guarantees.md#other-assumptions), [backup](../docs/backup.md#restore) |
| Uncommitted frames come again | | [clients](../docs/clients.md#sinks), [shell](../docs/shell.md#read-and-watch), [connectors](../docs/connectors.md#values-out) |
| A second restore needs a right clock | | [backup](../docs/backup.md#restore) |
| A majority is not enough after reboots | | now at every size: [the restart rule](../docs/guarantees.md#the-restart-rule) |
| The 2 s is missed | [some causes](bugs/writes-and-outputs-were-late-after-faults.md) | [guarantees](../docs/guarantees.md#time), and known issues |
| A hang holds up its kind | | [guarantees](../docs/guarantees.md#other-assumptions), and known issues |
| Overload | [the jam on slow links](bugs/slow-links-stay-jammed.md) | missed limits, full disks and memory: [guarantees](../docs/guarantees.md#other-assumptions), and known issues |
| Waits for a change, a huge read or an absent member | | [changes](../docs/changes.md#what-a-change-costs), a known issue, [operations](../docs/operations.md#changing-and-repairing-it) |
| Wider limits with many nodes or much history | | [monitoring](../docs/monitoring.md#health), [guarantees](../docs/guarantees.md#time) |
| A reactor or a holder uses up a node | [holders have shares](bugs/one-token-shut-the-others-out.md) | memory and rates: known issues. Stuck threads: [operations](../docs/operations.md#when-a-reactor-misbehaves). Halts: [reactors](../docs/reactors.md#new-code-for-a-running-kind) |
| What is not simulated | | [simulator](../docs/simulator.md#limits), [changes](../docs/changes.md#limits) |
| The simulator's excuses | [the audit's early end, and others](bugs/the-simulator-excused-too-much.md) | [simulator](../docs/simulator.md#when-service-is-owed), and known issues |
| What is not tested or measured | | [limits](../docs/known-issues.md#limits), [Kubernetes](../docs/kubernetes.md), [guarantees](../docs/guarantees.md#checking-a-real-cluster), [scale](earlier-figures-at-scale.md#larger-machines-measured-on-010) |
