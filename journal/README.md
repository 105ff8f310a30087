# Design journal

Each entry records one design decision: the problem, every option that was tried with its numbers, what failed, and why one was chosen. An entry describes the code of its time, and a later one may replace it.
[Architecture](../docs/architecture.md) describes today's design. [`bugs`](bugs) has the cause, the fix and the test of each bug.

| Subject | Entries |
|---|---|
| Foundations | [Numbered waves from one log](waves-from-one-log.md) · [A core without I/O, rather than a simulated async runtime](core-without-io.md) · [Layers in the core](layers.md) · [Layers in the graph crate](layers-of-the-graph.md) · [The gain over the baseline](baseline.md) · [Weak points of 0.2.0, and what became of them](weak-points.md) · [Opening version 6](opening-version-6.md) |
| The log, elections and restarts | [One coded log over all nodes](one-log-over-all-nodes.md) · [What saving on all nodes costs](the-cost-of-any-minority.md) · [Zeros ahead of the log](zeros-ahead-of-the-log.md) · [Anchors, and coming back without an operator](anchors-and-the-restart-rule.md) · [Electing a leader after every node has restarted](restarting-everything.md) · [Late volumes, foundings and containers, without an operator](late-volumes-and-foundings.md) · [Shorter elections](shorter-elections.md) · [What a change of the leader costs](a-change-of-the-leader.md) · [A warm heir](a-warm-heir.md) · [A long log in an election](a-long-log-in-an-election.md) · [Changing the roster without writing the state again](changes-without-a-renewal.md) · [A pulse](a-pulse.md) · [Budgets for recovery](budgets-for-recovery.md) |
| Waves, time and overload | [A fixed tick, or waves clocked by load](clocking-waves.md) · [The pace of waves on large machines](pace-on-large-machines.md) · [Two times in each wave](two-times.md) · [What may move the median of the clocks](what-moves-the-median.md) · [Overload without elections](overload.md) · [Writers take turns](writers-take-turns.md) · [Admission by work](admission-by-work.md) · [Each source pays for itself](each-source-pays-for-itself.md) · [Fewer and longer steps](fewer-and-longer-steps.md) · [Parts of the graph advance apart](parts-advance-apart.md) · [Any number of writers' names](writers-names.md) · [Lateness never causes work](lateness-and-load.md) · [A sparse mesh](a-sparse-mesh.md) · [A crowd waits at the gateways](a-crowd-at-the-gateways.md) · [One allowance for all gateways](one-allowance.md) · [Telling all nodes of an overload](telling-all-nodes-of-an-overload.md) |
| The network | [One transport, one verdict on health, one rule for overload](one-transport.md) · [Routes, stuck connections and bad links](routes-and-bad-links.md) · [A cluster that stayed jammed](full-links.md) · [Bulk on slow links](bulk-on-slow-links.md) · [Direct delivery or relays](relays.md) · [Who cuts a wave: the leader, or the root of each zone](trees.md) · [Knowing which cluster, and which node, has answered](knowing-the-cluster.md) |
| Cells and changes of the graph | [Cutting the graph](cutting-the-graph.md) · [Placement](placement.md) · [Nodes for the live path](live-nodes.md) · [One runner or two, and who listens to whom](one-runner-or-two.md) · [A graph on every node](a-graph-on-every-node.md) · [Changing the graph between two waves](changing-the-graph.md) · [Small edits, and state that stays where it is](edits-and-state-in-place.md) · [Edits and readings while the clocks are wrong](edits-under-set-back-clocks.md) |
| Users' reactors | [What a hanging reactor may hold up](hanging-reactors.md) · [Quarantines and waves that were seen](quarantines-and-seen-waves.md) · [Twins that disagree](twins-that-disagree.md) · [Recorded outputs](recorded-outputs.md) · [Two of three](two-of-three.md) · [What no vote can mend](what-no-vote-can-mend.md) · [A second release](a-second-release.md) · [Prices inside bills](prices-inside-bills.md) · [Knowing the shape of saved state](the-shape-of-state.md) · [Values that read back](values-that-read-back.md) |
| Readings and bills | [Counting readings by their own time](readings.md) · [A result is a function of the facts](a-result-is-a-function-of-facts.md) · [Estimates give way](estimates-give-way.md) · [One series store](one-series-store.md) · [Open days, and what a correction reads](open-days.md) · [What a source makes of repeats and overlaps](repeats-and-overlaps.md) · [Tracks, prices and periods](tracks-prices-and-periods.md) · [Prices of the past](prices-of-the-past.md) · [Dated edits](dated-edits.md) · [Edits go by names](edits-go-by-names.md) · [Sums after an outage](sums-after-an-outage.md) · [What a replaced total leaves to its successor](replaced-totals.md) · [What edits still get wrong](what-edits-still-get-wrong.md) · [Errors that still stand in place of results](errors-in-place-of-results.md) · [An exchange is three readings](an-exchange-is-three-readings.md) · [A new track of an old dial](a-new-track-of-an-old-dial.md) · [Invoices, and lists of alarms](invoices.md) · [Invoices across version 5](invoices-across-version-5.md) · [Joining the paths of an amount](joining-paths.md) · [Agreeing on time zones](time-zone-rules.md) · [Estimates, and the gaps of an invoice](invoice-gaps.md) · [One mark for the unrecorded past](one-mark-for-the-unrecorded-past.md) · [Logic as text](formulas.md) · [The log of changes](the-log-of-changes.md) · [Safe fixes of users' kinds](safe-fixes.md) |
| Keys | [Keyed signals](keyed-signals.md) · [Names for keys](names.md) · [Slots](slots.md) · [The instructions of a reading](instructions-of-a-reading.md) · [What billing costs](billing-costs.md) · [Parts in cells](parts-in-cells.md) · [Bills by key](bills-by-key.md) · [Sums of groups](sums-of-groups.md) · [Running any kind by key](any-kind-by-key.md) · [Keyed readings on their way to the engine](keyed-readings-on-the-way.md) · [The cost of a key](the-cost-of-a-key.md) · [Saving keys](saving-keys.md) · [The wide size](the-wide-size.md) · [Runs by columns](runs-by-columns.md) · [Pulling a busy key in batches](busy-keys.md) · [Deferring restated amounts](deferred-amounts.md) |
| State, memory and disks | [Checkpoints of large states](large-states.md) · [Checkpoints of what changed](checkpoints-of-what-changed.md) · [Checkpoints in turns, or all at once](checkpoints-all-at-once.md) · [Interim states](interim-states.md) · [The checkpoints that an edit waits for](the-checkpoints-of-an-edit.md) · [Tracked tables, or content-defined chunks](tracked-tables.md) · [Saves, and the fixed cost of a wave](saves-and-the-cost-of-a-wave.md) · [Pages on disk](pages-on-disk.md) · [Cold pages](cold-pages.md) · [Running out of memory](running-out-of-memory.md) · [Room in memory](room-in-memory.md) · [Memory over half an hour](memory-over-half-an-hour.md) · [Small disks](small-disks.md) · [Room that is owned](owned-room.md) · [Proof before anything is given up](proof-before-loss.md) · [One budget for readers](read-budget.md) · [Taking back a late reactor](taking-back-a-late-reactor.md) |
| Readers and history | [Serving readers apart](readers-apart.md) · [Reading millions of keys](reading-millions-of-keys.md) · [The series of a level](series-of-a-level.md) · [History from the log](history-from-the-log.md) · [A long history, and explanations without a search](a-long-history.md) · [History that a named sink is owed](owed-history.md) · [Repairing history lazily, by slot](lazy-repair-of-history.md) · [Counting only fragments that fit](fragments-that-fit.md) · [The pace of a large repair](the-pace-of-a-large-repair.md) |
| Imports and connectors | [Importing files](importing.md) · [Files of any size](files-of-any-size.md) · [A note with each batch](a-note-with-each-batch.md) · [Imports that go by a note](imports-from-a-note.md) · [Connectors](connectors.md) · [A round of Kafka is a file](kafka-rounds.md) · [Sources judge MQTT's repeats](mqtt-repeats.md) · [What a server keeps between two connections](what-a-server-keeps.md) · [A statement for each meter, through a connector](statements-to-postgres.md) · [Imports that do not guess](imports-that-do-not-guess.md) · [Connectors that do not guess](connectors-that-do-not-guess.md) · [A webhook that gives up on nothing](webhooks.md) |
| Operating | [Closed by default](closed-by-default.md) · [Watching a cluster from any one node](watching-a-cluster.md) · [Keys on the page](keys-on-the-page.md) · [Health follows the outputs](health-by-outputs.md) · [Rolling upgrades](rolling-upgrades.md) · [Opening version 7](opening-version-7.md) |
| Speed and scale | [The express lane](express-lane.md) · [The packets of bulk](packets-of-bulk.md) · [Against 0.6.0 on one machine](against-0-6-0-on-one-machine.md) · [Young checkpoints](young-checkpoints.md) · [Cheap checkpoints](cheap-checkpoints.md) · [Bulk on 150 small machines](bulk-at-scale.md) · [The engine's speed](engine-speed.md) · [Between the client and the core](between-client-and-core.md) · [Updates for each core](updates-for-each-core.md) · [Sixty million updates a second through one leader](sixty-million.md) · [Past one leader: ingest shards](past-one-leader.md) · [Batches in the log, or references to them](batches-or-references.md) · [The rate for each node](rate-for-each-node.md) · [What the fixes since 0.2.0 cost](the-cost-of-the-fixes.md) · [What the fixes since 0.4.0 cost](the-cost-of-0.5.0.md) · [What 0.6.0 gains and costs](the-cost-of-0.6.0.md) · [The national load at size](the-slice.md) · [The national load on 150 small machines](the-full-size.md) · [Where the time goes on those machines](where-the-time-goes.md) · [Earlier figures from separate machines](earlier-figures-at-scale.md) · [Why some loads were slower than on 0.3.0](slower-than-the-release.md) · [Figures of earlier releases](earlier-figures.md) |
| Testing | [An honest simulator](an-honest-simulator.md) · [Excuses taken back](excuses-taken-back.md) · [Finds that are open](open-finds.md) · [Deleted scripts](deleted-scripts.md) · [Small machines in the simulator](small-machines-in-the-simulator.md) · [The simulator's speed](simulator-speed.md) · [Model checking the log](model-checking.md) · [An oracle for readings](an-oracle-for-readings.md) · [An oracle for keys](an-oracle-for-keys.md) · [Bugs that the simulator and the model found](bugs-found.md) · [What new seeds showed](new-seeds.md) · [The outside checker at ten times Halvard](the-checker-at-ten-times.md) · [The recorder was the lag](the-recorder-was-the-lag.md) · [The time that CI takes](ci-time.md) · [The promises of 0.4.0, checked from outside](the-promises-checked.md) |
