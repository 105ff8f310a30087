//! What a client asks of one signal's past, and who can answer.

use super::coarse::has_own_sums;
use super::steps::Ruler;
use crate::types::error::excerpt;
use crate::{Graph, GraphError, Merge, SignalId};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const STEPS_MAX: u64 = 100_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeriesQuery {
    pub signal: SignalId,
    pub key: Option<u64>,
    pub times: Range<u64>,
    /// Only for growth and levels.
    pub step_ms: Option<u64>,
    /// It asks a gathering kind's input, since that kind's own sums are too coarse. A [`Gathering`](super::Gathering) adds up its pages.
    pub is_scattered: bool,
    /// It asks for a source's [gaps](super::Gap) in place of its readings. It is sent apart, since version 5 has none.
    #[serde(skip)]
    pub gaps: Option<GapQuery>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GapQuery {
    /// The most that a reading without an end covers.
    pub every_ms: Option<u64>,
}

/// Which statements a query is for.
#[derive(Clone, Copy)]
pub struct Asked {
    pub(crate) clock_ms: u64,
    /// Their periods begin from the first time on, and before the second.
    pub(crate) starts_ms: [u64; 2],
}

/// The engines that have what a query needs.
pub enum Holders {
    /// The owners of these signals or parts.
    Owners(Vec<SignalId>),
    /// One that owns all upstream of the signal.
    Upstream,
}

impl SeriesQuery {
    /// A running total that is no source has one step, unless `step_ms` is given.
    pub fn new(
        graph: &Graph,
        signal: SignalId,
        key: Option<u64>,
        times: Range<u64>,
        step_ms: Option<u64>,
    ) -> Result<Self, GraphError> {
        let refuse = |cause: &str| Err(GraphError::new(format!("{:?} {cause}", excerpt(graph.name(signal)))));
        let (is_source, is_total) = (graph.is_source(signal), graph.is_total(signal));
        if times.start > times.end {
            return Err(GraphError::new(format!("from_ms {} is after to_ms {}", times.start, times.end)));
        }
        let length_ms = times.end - times.start;
        let is_level = graph.is_computed_level(signal);
        if is_level && let Some(problem) = level_problem(graph, signal, step_ms) {
            return refuse(&problem);
        }
        if let Some(problem) = graph.rounding_problem(signal).filter(|_| !is_level) {
            return refuse(&format!("has no series, since {problem}"));
        }
        if key.is_some() && !is_source && !graph.is_keyed(signal) {
            return refuse("has no keys: leave the key out");
        }
        match step_ms {
            Some(_) if !is_total && !is_level => refuse("is no running total, so it has no steps: leave step_ms out"),
            Some(0) => Err(GraphError::new("step_ms must be at least 1")),
            Some(step_ms) if length_ms.div_ceil(step_ms) > STEPS_MAX => Err(GraphError::new(format!(
                "a series may have {STEPS_MAX} steps, not {}: ask for longer steps or a shorter time",
                length_ms.div_ceil(step_ms)
            ))),
            _ => {
                let step_ms = step_ms.or((is_total && !is_source).then_some(length_ms.max(1)));
                let query = Self { signal, key, times, step_ms, is_scattered: false, gaps: None };
                Ok(Self {
                    is_scattered: !is_level && graph.gathers(signal) && !has_own_sums(graph, signal, &query.ruler()),
                    ..query
                })
            }
        }
    }

    pub fn for_gaps(
        graph: &Graph,
        signal: SignalId,
        key: Option<u64>,
        times: Range<u64>,
        every_ms: Option<u64>,
    ) -> Result<Self, GraphError> {
        let is_metered = graph.is_source(signal) && graph.per(signal).is_some() && graph.merge(signal) == Merge::Last;
        let problem = match every_ms {
            _ if !is_metered => format!("{:?} is no source with `per` and merge `last`", excerpt(graph.name(signal))),
            Some(0) => "every_ms must be at least 1".into(),
            _ => return Ok(Self { gaps: Some(GapQuery { every_ms }), ..Self::new(graph, signal, key, times, None)? }),
        };
        Err(GraphError::new(problem))
    }

    pub(crate) fn asked(&self, clock_ms: u64) -> Asked {
        Asked { clock_ms, starts_ms: [self.times.start.min(u64::MAX - 1), self.times.end] }
    }

    pub(super) fn ruler(&self) -> Ruler {
        Ruler { times: self.times.clone(), step_ms: self.step_ms.unwrap_or(u64::MAX) }
    }

    /// Whether its answer has rows for each key.
    pub fn is_by_key(&self, graph: &Graph) -> bool {
        self.key.is_none() && graph.is_keyed(self.signal)
    }

    pub fn holders(&self, graph: &Graph) -> Holders {
        Holders::Owners(match self.key {
            _ if graph.is_computed_level(self.signal) => return Holders::Upstream,
            _ if self.is_scattered => graph.parts_of(self.signal, true).collect(),
            _ if self.step_ms.is_some() && !graph.is_source(self.signal) && !graph.has_parts(self.signal) => {
                return Holders::Upstream;
            }
            Some(key) => vec![graph.id_of_key(self.signal, key)],
            None => graph.holders_of(self.signal).collect(),
        })
    }
}

fn level_problem(graph: &Graph, level: SignalId, step_ms: Option<u64>) -> Option<String> {
    Some(match graph.obstacle_to_series(level) {
        Some((id, problem)) if id == level => format!("is a level that has no series, since it {problem}"),
        Some((id, problem)) => format!("is a level that has no series, since {:?} {problem}", excerpt(graph.name(id))),
        None => step_ms.is_none().then_some("is a level, whose series needs step_ms")?.into(),
    })
}

impl Graph {
    #[doc(hidden)]
    pub fn closes_periods(&self, reactor: SignalId) -> bool {
        self.setup(reactor).kind.traits.has_statements
    }
}
