//! `GET /v1/pulse` and `GET /v1/alarms`.

use super::{LISTED_MAX, Search, read, scan};
use crate::Handle;
use crate::http::{ApiResult, json_response, to_json};
use crate::metrics::METERS;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use prometheus::core::Metric;
use serde::Deserialize;
use serde_json::json;
use std::collections::BTreeSet;
use std::time::Instant;
use wavefront_core::{Program, Refusal};
use wavefront_graph::{SignalId, Value};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AlarmsQuery {
    #[serde(default)]
    search: Search,
    /// The numbers of alarms to list even if they are not among the first, with commas.
    #[serde(default)]
    also: String,
}

/// Times a fresh read from every cell, and of one key where signals have keys. It takes the path of an update: to the leader, into a wave, onto the disks,
/// through the graph and back. So any node can tell the cluster's latency, with or without traffic of its own.
pub async fn pulse(State(handle): State<Handle>) -> ApiResult {
    let program = handle.program()?;
    let probes = scan(&program, one_signal_of_each_cell).await;
    let start = Instant::now();
    let frame = read(&handle, &program, probes, Some(0)).await?;
    let latency_ms = start.elapsed().as_secs_f64() * 1e3;

    let metric = METERS.writes.metric();
    let writes = metric.get_histogram();
    let within: Vec<_> =
        writes.get_bucket().iter().map(|bucket| (bucket.upper_bound() * 1e3, bucket.cumulative_count())).collect();
    Ok(json_response(to_json(&json!({
        "wave": frame.wave,
        "time_ms": frame.time_ms,
        "latency_ms": latency_ms,
        "updates": METERS.updates.get(),
        "writes": writes.get_sample_count(),
        "writes_within_ms": within,
    }))))
}

fn one_signal_of_each_cell(program: &Program) -> Vec<SignalId> {
    let mut last = Vec::new();
    for signal in program.graph().ids() {
        let cell = program.cell_of(signal) as usize;
        last.resize(last.len().max(cell + 1), None);
        last[cell] = Some(signal);
    }
    last.into_iter().flatten().collect()
}

/// An alarm is a reactor whose value is a bool. Those with `per` are only named, since they may have millions of keys.
pub async fn alarms(State(handle): State<Handle>, query: Result<Query<AlarmsQuery>, QueryRejection>) -> ApiResult {
    let Query(AlarmsQuery { search, also }) = query?;
    let also: Result<BTreeSet<u32>, _> = also.split_terminator(',').map(str::parse).collect();
    let also = also.map_err(|error| Refusal::Invalid(format!("`also` takes alarms' numbers, with commas: {error}")))?;
    let program = handle.program()?;
    let alarms = scan(&program, |program| {
        let graph = program.graph();
        let alarms = graph.ids().skip(graph.source_count()).filter(|&id| graph.value_type(id).name() == "bool");
        alarms.partition::<Vec<_>, _>(|&id| graph.space(id).is_none())
    });
    let (alarms, keyed) = alarms.await;
    let total = alarms.len();
    let frame = if alarms.is_empty() { None } else { Some(read(&handle, &program, alarms, None).await?) };

    let answer = scan(&program, move |program| {
        let values = || frame.iter().flat_map(|frame| &frame.values);
        // An alarm that cannot be computed comes first, as it may hide any number of others.
        let failed = values().filter(|(_, value)| value.is_error());
        let active = values().filter(|(_, value)| *value == Value::Bool(true));
        let named = failed.clone().chain(active.clone()).map(|(id, value)| (program.graph().name(*id), id.0, value));
        let mut matching: Vec<_> = named.filter(|(name, ..)| search.matches(name)).collect();
        matching.sort_by_cached_key(|(name, ..)| search.partial_words(name));
        let listed =
            matching.iter().enumerate().filter(|(place, (_, number, _))| *place < LISTED_MAX || also.contains(number));
        let listed =
            listed.map(|(_, (name, number, value))| json!({"name": name, "number": number, "value": value.as_json()}));
        let keyed_names = keyed.iter().take(LISTED_MAX).map(|&id| program.graph().name(id));
        to_json(&json!({
            "wave": frame.as_ref().map(|frame| frame.wave),
            "graph": program.edition(),
            "total": total,
            "active": active.count(),
            "failed": failed.count(),
            "matching": matching.len(),
            "keyed_count": keyed.len(),
            "keyed": Vec::from_iter(keyed_names.clone()),
            "keyed_matching": Vec::from_iter(keyed_names.filter(|name| search.matches(name))),
            "alarms": listed.collect::<Vec<_>>(),
        }))
    });
    Ok(json_response(answer.await))
}
