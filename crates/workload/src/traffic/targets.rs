//! All that a generator has to know of the graph. It has no names, and takes a few bytes for each run of sources.

use super::{Stream, Traffic, TrafficError};
use serde::{Deserialize, Serialize};
use wavefront_graph::{Graph, SignalId, Value};

/// The signals that a traffic file's patterns match.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Targets {
    pub(super) streams: Vec<Vec<Run>>,
    pub(super) sinks: Vec<SignalId>,
}

/// Sources of one type with consecutive numbers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Run {
    pub numbers: std::ops::Range<u32>,
    pub takes: Takes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Takes {
    Int,
    Float,
    Bool,
}

impl Takes {
    pub fn of(graph: &Graph, source: SignalId) -> Option<Self> {
        match graph.value_type(source).name() {
            "int" => Some(Self::Int),
            "float" => Some(Self::Float),
            "bool" => Some(Self::Bool),
            _ => None,
        }
    }

    /// A bool source gets whether the number is odd.
    #[inline]
    pub fn value(self, number: i64) -> Value {
        match self {
            Self::Int => Value::Int(number),
            Self::Float => Value::Float(number as f64),
            Self::Bool => Value::Bool(number & 1 == 1),
        }
    }
}

impl Targets {
    pub fn find(traffic: &Traffic, graph: &Graph) -> Result<Self, TrafficError> {
        let patterns: Vec<&str> = traffic.sinks.iter().map(String::as_str).collect();
        let sinks = graph.select(&patterns).map_err(|error| TrafficError(format!("the traffic's sinks: {error}")))?;
        let streams = traffic.streams.iter().map(|stream| runs(stream, graph).map_err(|cause| stream.error(&cause)));
        Ok(Self { streams: streams.collect::<Result<_, _>>()?, sinks })
    }
}

fn runs(stream: &Stream, graph: &Graph) -> Result<Vec<Run>, String> {
    let matching = graph.select(&[&stream.sources]).map_err(|error| error.to_string())?;
    let mut runs: Vec<Run> = Vec::new();
    for id in matching.into_iter().filter(|&id| graph.is_source(id)) {
        let takes = Takes::of(graph, id);
        let takes = takes.ok_or_else(|| format!("the source {:?} does not take numbers", graph.name(id)))?;
        match runs.last_mut() {
            Some(run) if run.numbers.end == id.0 && run.takes == takes => run.numbers.end += 1,
            _ => runs.push(Run { numbers: id.0..id.0 + 1, takes }),
        }
    }
    Ok(runs)
}
