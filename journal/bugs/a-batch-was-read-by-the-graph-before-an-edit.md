# A batch was read by the graph before an edit

**Found by** a model tester, by reading.

**How it showed.** An edit gave a source a `per` while MQTT messages without a key kept coming. One counted for meter 0. So did every later `Batch::with` of a Rust program.

**Cause.** Aliases let a batch of an earlier graph through by its names alone. The connectors looked for edits before a batch, which leaves a gap however often it is done.

**Fix.** A batch lists the sources that it relies on to have no `per`, and to be or not to be `sum` sources. A node with another graph checks that, and treats a batch that fails as any misfit, so a saved one still gets its receipt. `import`, the connectors and `Batch::with` send the lists.
Refusing every batch of an earlier graph was not taken: frequent edits of other signals would starve a connector on a slow link.

**Left.** Nodes of 0.4.0 ignore the lists, so the connectors still look for edits too.

**Cost.** Up to six bytes for each source of a batch.

**Tests.** `tests/runtime/misfits.rs`, and `connectors/mqtt_reads_by_the_graph_before_an_edit`.
