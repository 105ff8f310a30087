//! `GET /v1/signals` and `GET /v1/signal`. Neither answer grows with the graph.

use super::{LISTED_MAX, Search, read, scan};
use crate::Handle;
use crate::http::{ApiResult, json_response, to_json};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use rustc_hash::FxHashSet;
use serde::Deserialize;
use serde_json::json;
use std::cmp::Reverse;
use wavefront_core::{Frame, Program, Refusal};
use wavefront_graph::{Graph, SignalId};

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
        to_json(&json!({"matching": found.len(), "signals": listed.collect::<Vec<_>>()}))
    })
    .await;
    Ok(json_response(answer))
}

/// A signal with a page of its inputs and of its readers. All values are of one wave.
pub async fn around(State(handle): State<Handle>, query: Result<Query<SignalQuery>, QueryRejection>) -> ApiResult {
    let Query(SignalQuery { name, search, inputs_from, readers_from, limit }) = query?;
    let (limit, program) = (check_limit(limit)?, handle.program()?);
    let unknown = || Refusal::Invalid(format!("the graph has no signal {name:?}"));
    let signal = program.graph().find(&name).ok_or_else(unknown)?;
    let (inputs, readers) = scan(&program, move |program| {
        let graph = program.graph();
        let page = |signals: &[SignalId], from| Page::of(graph, signals, &search, from, limit);
        (page(graph.inputs(signal), inputs_from), page(&graph.present_readers(signal), readers_from))
    })
    .await;
    let frame = read(&handle, &program, [&[signal], &inputs.signals[..], &readers.signals].concat()).await?;

    let side = |Page { matching, from, signals }| {
        let signals: Vec<_> = signals.into_iter().map(|signal| describe(&program, &frame, signal)).collect();
        json!({"matching": matching, "from": from, "signals": signals})
    };
    Ok(json_response(to_json(&json!({
        "wave": frame.wave,
        "time_ms": frame.time_ms,
        "signal": describe(&program, &frame, signal),
        "inputs": side(inputs),
        "readers": side(readers),
    }))))
}

fn check_limit(limit: Option<usize>) -> Result<usize, Refusal> {
    match limit.unwrap_or(LISTED_MAX) {
        limit @ 1..=LISTED_MAX => Ok(limit),
        limit => Err(Refusal::Invalid(format!("limit must be from 1 to {LISTED_MAX}, not {limit}"))),
    }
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

fn describe(program: &Program, frame: &Frame, signal: SignalId) -> serde_json::Value {
    let graph = program.graph();
    let place = frame.values.binary_search_by_key(&signal, |&(id, _)| id).ok();
    json!({
        "name": graph.name(signal),
        "kind": graph.kind(signal),
        "cell": program.cell_of(signal),
        "inputs": graph.inputs(signal).len(),
        "readers": graph.present_readers(signal).len(),
        "value": place.map(|place| frame.values[place].1.as_json()),
    })
}
