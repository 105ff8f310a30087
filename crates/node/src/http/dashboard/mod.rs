//! The page at `/`, and the routes that feed it. It polls, so a node does nothing for it unless it is being looked at.

pub mod assets;
pub mod keys;
pub mod overview;
pub mod signals;

use super::ApiError;
use crate::serving::{FEW_SIGNALS_MAX, aside_if, in_time};
use crate::{Handle, SharedFrame};
use std::sync::Arc;
use wavefront_core::{Frame, Program, Refusal, Selection};
use wavefront_graph::{Labels, SignalId, Value};

/// The most entries in one list of an answer.
const LISTED_MAX: usize = 200;

/// Runs work that may go through every signal.
async fn scan<T: Send + 'static>(program: &Arc<Program>, work: impl FnOnce(&Program) -> T + Send + 'static) -> T {
    let program = program.clone();
    aside_if(program.graph().len() > FEW_SIGNALS_MAX, move || work(&program)).await
}

/// Of keyed signals it gives only that key, if there is one.
async fn read(
    handle: &Handle,
    program: &Arc<Program>,
    mut signals: Vec<SignalId>,
    key: Option<u64>,
) -> Result<Arc<SharedFrame>, ApiError> {
    signals.sort_unstable();
    signals.dedup();
    let patterns = signals.iter().map(|&signal| program.graph().name(signal).to_owned()).collect();
    let selection =
        Selection { program: program.clone(), patterns, signals: signals.into(), keys: key.map(|key| [key].into()) };
    let frame = in_time(handle.read(selection, None)).await?;
    match frame.program.graph_id() == program.graph_id() {
        true => Ok(frame),
        false => Err(Refusal::Unavailable("the graph has just changed".into()).into()),
    }
}

fn find(program: &Program, name: &str) -> Result<SignalId, Refusal> {
    program.graph().find(name).ok_or_else(|| Refusal::Invalid(format!("the graph has no signal {name:?}")))
}

fn check_limit(limit: Option<usize>) -> Result<usize, Refusal> {
    match limit.unwrap_or(LISTED_MAX) {
        limit @ 1..=LISTED_MAX => Ok(limit),
        limit => Err(Refusal::Invalid(format!("limit must be from 1 to {LISTED_MAX}, not {limit}"))),
    }
}

fn describe(frame: &Frame, signal: SignalId, labels: &mut Labels) -> serde_json::Value {
    let graph = frame.program.graph();
    let place = frame.values.binary_search_by_key(&signal, |&(id, _)| id).ok();
    let series = match signal {
        _ if graph.is_total(signal) => Some("growth"),
        _ if graph.is_source(signal) => Some("readings").filter(|_| !graph.keeps_names(signal)),
        _ if graph.closes_periods(signal) => Some("statements"),
        _ => graph.own_obstacle_to_series(signal).is_none().then_some("values"),
    };
    let value = place.map(|place| labels.value(&graph.naming(signal), &frame.values[place].1));
    serde_json::json!({
        "name": graph.name(signal),
        "kind": graph.kind(signal),
        "keyed": graph.is_keyed(signal),
        "per": graph.space(signal).map(|space| &space.name),
        "named": graph.per(signal).is_some_and(|space| graph.name_source(space).is_ok()),
        "series": series,
        "cell": frame.program.cell_of(signal),
        "inputs": graph.inputs(signal).len(),
        "readers": graph.present_readers(signal).len(),
        "value": value.as_ref().map(Value::as_json),
    })
}

/// Matches the names that hold all of its words, in any letter case.
#[derive(Default, serde::Deserialize)]
#[serde(from = "String")]
struct Search(Vec<String>);

impl From<String> for Search {
    fn from(text: String) -> Self {
        let mut words: Vec<_> = text.to_lowercase().split([' ', '*']).map(String::from).collect();
        words.retain(|word| !word.is_empty());
        words.sort_unstable();
        words.dedup();
        Self(words)
    }
}

impl Search {
    fn matches(&self, name: &str) -> bool {
        self.0.is_empty() || {
            let name = name.to_lowercase();
            self.0.iter().all(|word| name.contains(word))
        }
    }

    /// How many of the words are only a part of a word or number in the name, as `sub/1` is of `sub/12`.
    fn partial_words(&self, name: &str) -> usize {
        let name = name.to_lowercase();
        let joins =
            |left: &str, right: &str| left.ends_with(char::is_alphanumeric) && right.starts_with(char::is_alphanumeric);
        let is_whole = |(at, word): (usize, &str)| !joins(&name[..at], word) && !joins(word, &name[at + word.len()..]);
        self.0.iter().filter(|word| !name.match_indices(word.as_str()).any(is_whole)).count()
    }
}
