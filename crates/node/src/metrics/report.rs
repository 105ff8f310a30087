//! The text that Prometheus scrapes. Gauges are made from the status, so they cost nothing between scrapes.

use super::{METERS, enlist};
use crate::process;
use prometheus::{Counter, Gauge, GaugeVec, Opts, Registry, TextEncoder};
use wavefront_core::{Health, NodeStatus, Status};

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

pub fn report(status: &Status) -> String {
    let encode = || {
        let families = [gauges(status)?.gather(), METERS.registry.gather()].concat();
        TextEncoder::new().encode_to_string(&families)
    };
    encode().expect("the metrics' names are valid")
}

fn gauges(status: &Status) -> prometheus::Result<Registry> {
    let Status { usage, nodes, .. } = status;
    let me = status.own();
    let count = |test: fn(&NodeStatus) -> bool| nodes.iter().filter(|node| test(node)).count() as u64;
    let own = [
        ("ready", "1 if this node can take writes and serve frames.", u64::from(status.ready)),
        ("healthy", "1 if this node is ready and knows of no problem.", u64::from(status.health == Health::Healthy)),
        ("leader", "1 if this node orders the waves.", u64::from(status.leader.as_ref() == Some(&status.name))),
        ("replica", "1 if this node's vote counts.", me.is_some_and(|me| me.replica).into()),
        ("hosted_reactors", "Reactors that run on this node.", me.map_or(0, |me| me.reactors as u64)),
        ("hosted_cells", "Cells that run on this node.", me.map_or(0, |me| me.cells.len() as u64)),
        ("log_memory_bytes", "The log since the last checkpoint, in memory.", usage.log_bytes as u64),
        ("history_memory_bytes", "Outputs kept for other runners and for sinks.", usage.history_bytes as u64),
        ("queued_bytes", "Writes, frames and disk records that wait.", usage.queued_bytes as u64),
        ("state_bytes", "The state of the cells that run on this node.", usage.state_bytes),
        ("page_bytes", "The part of that state which is pages of readings.", usage.page_bytes),
        ("remote_page_bytes", "The part of those pages that is not on this node.", usage.remote_page_bytes),
        ("disk_bytes", "The size of this node's log on disk.", usage.disk_bytes),
        ("cold_disk_bytes", "The size of this node's fragments of stripes on disk.", usage.cold_bytes),
    ];
    let version = status.cluster_version.unwrap_or_default();
    let upgraded = nodes.iter().flat_map(|node| &node.release).filter(|release| release.newest > version);
    let cluster = [
        ("saved_wave", "The newest saved wave.", status.saved_wave),
        ("output_wave", "The newest saved wave that every cell has run.", status.output_wave),
        ("checkpoint_wave", "The wave of the newest checkpoint.", status.checkpoint_wave),
        ("history_wave", "The oldest wave that a sink can resume after.", status.history_wave),
        ("nodes", "Members of the cluster.", nodes.len() as u64),
        ("nodes_up", "Members that the leader hears from.", count(|node| node.up)),
        ("cluster_version", "The version in which the nodes speak, write and compute.", version.0.into()),
        ("nodes_upgraded", "Members whose programs have a later version than that.", upgraded.count() as u64),
        ("nodes_evicted", "Nodes that were evicted and not yet dismissed.", status.evicted.len() as u64),
        ("nodes_spare", "How many more nodes can be lost, disks and all.", status.can_lose as u64),
        ("failing_disks", "Members whose disks refuse writes or are frozen.", count(|node| node.disk_failing)),
        (
            "nodes_short_of_memory",
            "Members that are low on memory, or out of it.",
            count(|node| node.memory > wavefront_core::Memory::Ample),
        ),
        ("sinks_at_risk", "Named sinks whose history is the next to go.", status.sinks_at_risk.len() as u64),
        (
            "sinks_without_history",
            "Named sinks that are behind the history.",
            status.sinks_without_history.len() as u64,
        ),
        ("wrong_clocks", "Members whose clocks are far from the median.", count(|node| node.clock_wrong)),
        ("lost_stripes", "Stripes of which too little is left on the disks.", status.lost_stripes as u64),
        ("cells", "Cells that the graph is cut into.", status.cells as u64),
        ("cells_without_twin", "Cells that run on fewer than two nodes.", status.cells_without_twin as u64),
        ("quarantined_reactors", "Reactors that were stopped for good.", status.quarantined.len() as u64),
    ];

    let storage = status.storage.into_iter().flat_map(|it| {
        [
            ("hot_state_bytes", "The cluster's state that a change of the members writes again.", it.hot_bytes),
            ("cold_state_bytes", "The stripes that the cluster's state has pages in.", it.cold_bytes),
            ("cold_history_bytes", "The stripes that only the history needs.", it.history_bytes),
            ("repair_owed_bytes", "Fragments of stripes that repair is yet to write.", it.repair_bytes),
        ]
    });

    let registry = Registry::new();
    // A node without a leader does not know the cluster, and its zeros would pass for facts.
    for (name, help, value) in
        own.into_iter().chain(storage).chain(cluster.into_iter().filter(|_| status.leader.is_some()))
    {
        enlist(&registry, Gauge::new(format!("wavefront_{name}"), help))?.set(value as f64);
    }
    if status.leader.is_some() {
        let ahead = Gauge::new("wavefront_time_ahead_seconds", "Wave time less the median of the nodes' clocks.");
        enlist(&registry, ahead)?.set(status.time_ahead_ms as f64 / 1e3);
        let full =
            Gauge::new("wavefront_disks_full_in_seconds", "Until writes are refused, if the disks go on filling.");
        enlist(&registry, full)?.set(status.days_until_full.map_or(f64::INFINITY, |days| days * 86_400.0));
    }
    if let Some(age_ms) = status.output_age_ms {
        let age = Gauge::new("wavefront_output_age_seconds", "The age of the newest wave that every cell has run.");
        enlist(&registry, age)?.set(age_ms as f64 / 1e3);
    }
    if let Some(count) = status.readings_set_aside {
        let aside = Gauge::new("wavefront_readings_set_aside", "Readings that were saved but do not count.");
        enlist(&registry, aside)?.set(count as f64);
    }
    let labelled = |name, help, label| enlist(&registry, GaugeVec::new(Opts::new(name, help), &[label]));
    let lag = labelled("wavefront_sink_lag_seconds", "The age of the last wave that a named sink committed.", "sink")?;
    let waves = labelled("wavefront_sink_lag_waves", "Saved waves that a named sink has not committed.", "sink")?;
    // Hidden names share a label, which ends with the first and worst of them.
    for sink in status.sinks.iter().rev() {
        lag.with_label_values(&[&sink.name]).set(sink.lag_ms as f64 / 1e3);
        waves.with_label_values(&[&sink.name]).set(status.saved_wave.saturating_sub(sink.wave) as f64);
    }
    let states = labelled("wavefront_signal_state_bytes", "The largest states on this node.", "signal")?;
    for state in status.largest_states.iter().rev() {
        states.with_label_values(&[&state.signal]).set(state.bytes as f64);
    }
    let expiry = "wavefront_certificate_expiry_timestamp_seconds";
    let expiry = labelled(expiry, "When the first certificate in a file of the keys folder ends.", "file")?;
    for (file, end) in crate::access::expiry::ends() {
        expiry.with_label_values(&[file]).set(end.as_secs_f64());
    }
    let info = Opts::new("wavefront_node_info", "Always 1.");
    let labels = [status.name.as_str(), me.map_or("", |me| &me.zone), env!("CARGO_PKG_VERSION")];
    enlist(&registry, GaugeVec::new(info, &["node", "zone", "version"]))?.with_label_values(&labels).set(1.0);
    enlist(&registry, Counter::new("process_cpu_seconds_total", "CPU time used."))?.inc_by(process::cpu_seconds());
    let resident_bytes = process::resident_bytes().unwrap_or(0) as f64;
    enlist(&registry, Gauge::new("process_resident_memory_bytes", "Memory in use."))?.set(resident_bytes);
    Ok(registry)
}
