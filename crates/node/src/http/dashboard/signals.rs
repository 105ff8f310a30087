//! `GET /v1/signals` and `GET /v1/signal`. Neither answer grows with the graph.

use super::{Search, check_limit, describe, find, read, scan};
use crate::Handle;
use crate::http::{ApiResult, json_response, names, to_json};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use rustc_hash::FxHashSet;
use serde::Deserialize;
use serde_json::json;
use std::cmp::Reverse;
use wavefront_graph::{Graph, Labels, SignalId};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignalsQuery {
    #[serde(default)]
    search: Search,
    limit: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignalQuery {
    name: String,
    key: Option<String>,
    #[serde(default)]
    search: Search,
    #[serde(default)]
    inputs_from: usize,
    #[serde(default)]
    readers_from: usize,
    limit: Option<usize>,
}

/// Whole words come first, and then names of few parts and short ones, so a name that is typed in full does. Among equals,
/// outputs come before what feeds them.
pub async fn list(State(handle): State<Handle>, query: Result<Query<SignalsQuery>, QueryRejection>) -> ApiResult {
    let Query(SignalsQuery { search, limit }) = query?;
    let limit = check_limit(limit)?;
    let answer = scan(&handle.program()?, move |program| {
        let graph = program.graph();
        let mut found: Vec<_> = graph.ids().filter(|&id| search.matches(graph.name(id))).collect();
        match search.0.is_empty() {
            true => found.reverse(),
            false => found.sort_by_cached_key(|&id| {
                let name = graph.name(id);
                (search.partial_words(name), name.matches('/').count(), name.len(), Reverse(id))
            }),
        }
        let listed = found.iter().take(limit).map(|&id| json!({"name": graph.name(id), "kind": graph.kind(id)}));
        let spaces = graph.spaces().iter().filter_map(|space| {
            let own = || graph.ids().filter(|&id| graph.per(id) == Some(&space.name) && !graph.keeps_names(id));
            let signal = own().find(|&id| graph.is_total(id)).or_else(|| own().next())?;
            Some(json!({"name": space.name, "signal": graph.name(signal), "named": graph.name_source(&space.name).is_ok()}))
        });
        to_json(&json!({"matching": found.len(), "signals": Vec::from_iter(listed), "spaces": Vec::from_iter(spaces.take(limit))}))
    })
    .await;
    Ok(json_response(answer))
}

/// A signal with a page of its inputs and of its readers. All values are of one wave.
pub async fn around(State(handle): State<Handle>, query: Result<Query<SignalQuery>, QueryRejection>) -> ApiResult {
    let Query(SignalQuery { name, key, search, inputs_from, readers_from, limit }) = query?;
    let (limit, program) = (check_limit(limit)?, handle.program()?);
    let signal = find(&program, &name)?;
    let (inputs, readers) = scan(&program, move |program| {
        let graph = program.graph();
        let page = |signals: &[SignalId], from| Page::of(graph, signals, &search, from, limit);
        (page(graph.inputs(signal), inputs_from), page(&graph.present_readers(signal), readers_from))
    })
    .await;
    let shown = [&[signal], &inputs.signals[..], &readers.signals].concat();
    let key = names::key(&handle, shown.iter().map(|&it| program.graph().name(it)), key.as_deref()).await?;
    let key = key.or(shown.iter().any(|&it| program.graph().space(it).is_some()).then_some(0));
    let frame = read(&handle, &program, shown, key).await?;

    let print = move |labels: &mut Labels| {
        let [inputs, readers] = [&inputs, &readers].map(|Page { matching, from, signals }| {
            let signals: Vec<_> = signals.iter().map(|&signal| describe(&frame, signal, labels)).collect();
            json!({"matching": matching, "from": from, "signals": signals})
        });
        to_json(&json!({
            "wave": frame.wave,
            "time_ms": frame.time_ms,
            "graph": frame.program.edition(),
            "signal": describe(&frame, signal, labels),
            "inputs": inputs,
            "readers": readers,
        }))
    };
    names::answer(&handle, false, print).await
}

struct Page {
    matching: usize,
    from: usize,
    signals: Vec<SignalId>,
}

impl Page {
    /// An input that is listed twice shows once. A start past the end gives the last page.
    fn of(graph: &Graph, signals: &[SignalId], search: &Search, from: usize, limit: usize) -> Self {
        let mut seen = FxHashSet::default();
        let found: Vec<_> = signals.iter().filter(|&&id| search.matches(graph.name(id)) && seen.insert(id)).collect();
        let from = if from < found.len() { from } else { found.len().saturating_sub(1) / limit * limit };
        Self { matching: found.len(), from, signals: found.into_iter().skip(from).take(limit).copied().collect() }
    }
}
