//! What is left of a price that can no longer be worked out. It tells only when the price was an error, or may have been.

use super::source::SourceTerm;
use crate::model::graph::Setup;
use crate::types::piece::Scalar;
use crate::{Errors, Graph, SignalId, Spell, Term, Value};
use serde_json::Value as Json;

/// Each part comes after its inputs, and the last is the price.
#[derive(Default)]
pub(super) struct Remains {
    parts: Vec<RemainsPart>,
    /// When it surely was an error.
    pub spells: Vec<Spell>,
}

enum RemainsPart {
    Gone {
        size: f64,
        may_lack: bool,
    },
    Kept(RemainsLeaf),
    /// Its result is no larger than `constant` plus each input's size times its gain.
    Standard {
        gains: Vec<(usize, f64)>,
        constant: f64,
        skips_missing: bool,
    },
    /// Nothing can be said of its result.
    Unknown,
}

pub(super) enum RemainsLeaf {
    Source(SourceTerm),
    Lookup(SignalId),
}

fn size_of(bits: u8) -> f64 {
    (1u128 << bits.min(127)) as f64
}

impl Remains {
    pub fn new(graph: &Graph, terms: &[Term]) -> Self {
        let (mut parts, mut spells) = (Vec::new(), Vec::<Vec<Spell>>::new());
        for term in terms {
            let part = RemainsPart::new(graph, term);
            spells.push(match (term, &part) {
                (Term::Gone(errors), _) => errors.spells.clone(),
                (_, RemainsPart::Standard { gains, skips_missing: false, .. }) => {
                    let mut all = Vec::from_iter(gains.iter().flat_map(|&(input, _)| spells[input].clone()));
                    all.sort_unstable_by_key(|spell| (spell.start, spell.end));
                    all.dedup();
                    all
                }
                _ => Vec::new(),
            });
            parts.push(part);
        }
        Self { parts, spells: spells.pop().unwrap_or_default() }
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Whether it may have been an error outside its spells, at a time at which the kept parts had these values.
    pub fn may_have_failed(&self, value_of: impl Fn(&RemainsLeaf) -> Option<Value>) -> bool {
        let (limit, mut known) = (size_of(Errors::SAFE_BITS), Vec::<(f64, bool)>::new());
        for part in &self.parts {
            let bound = match part {
                &RemainsPart::Gone { size, may_lack } => (size <= limit).then_some((size, may_lack)),
                RemainsPart::Kept(leaf) => value_of(leaf).and_then(|value| match Scalar::of_value(&value) {
                    Some(number) => Some((number.to_float().abs(), false)),
                    None => matches!(leaf, RemainsLeaf::Source(it) if it.unwritten == value).then_some((0.0, true)),
                }),
                RemainsPart::Standard { gains, constant, skips_missing } => {
                    let size = gains.iter().fold(*constant, |size, &(input, gain)| size + gain * known[input].0);
                    (size < limit).then(|| (size, !skips_missing && gains.iter().any(|&(input, _)| known[input].1)))
                }
                RemainsPart::Unknown => None,
            };
            let Some(bound) = bound else { return true };
            known.push(bound);
        }
        known.last().is_some_and(|&(_, may_lack)| may_lack)
    }
}

impl RemainsPart {
    fn new(graph: &Graph, term: &Term) -> Self {
        match term.clone() {
            Term::Gone(errors) => Self::Gone { size: size_of(errors.bits), may_lack: errors.may_be_more },
            Term::Source { id, initial, unwritten } => {
                Self::Kept(RemainsLeaf::Source(SourceTerm { id, merge: graph.merge(id), initial, unwritten }))
            }
            Term::Lookup(id) => Self::Kept(RemainsLeaf::Lookup(id)),
            Term::Reactor { kind, kind_hash, params, inputs, .. } => {
                let is_linear = |setup: &Setup| !setup.kind.codec.is_authors() && !setup.kind.traits.is_formula;
                let setup = graph.reopen(&kind, kind_hash, &params).filter(is_linear);
                setup.map_or(Self::Unknown, |setup| Self::standard(&setup, &inputs))
            }
        }
    }

    fn standard(setup: &Setup, inputs: &[u32]) -> Self {
        let (traits, params) = (setup.kind.traits, serde_json::from_str::<Json>(&setup.params).unwrap_or_default());
        let size = |number: Option<&Json>| number.and_then(Json::as_f64).map_or(1.0, f64::abs);
        let [weights, divisor] = [traits.weights, traits.divisor].map(|name| params.get(name?));
        let gain = |nth: usize| size(weights.and_then(|all| all.get(nth))) / size(divisor);
        let gains = inputs.iter().enumerate().map(|(nth, &input)| (input as usize, gain(nth))).collect();
        // A count is as large as its list is long.
        let constant = largest_in(&params).max(inputs.len() as f64) / size(divisor);
        Self::Standard { gains, constant, skips_missing: traits.skips_missing }
    }
}

fn largest_in(json: &Json) -> f64 {
    match json {
        Json::Array(all) => all.iter().map(largest_in).fold(0.0, f64::max),
        Json::Object(all) => all.values().map(largest_in).fold(0.0, f64::max),
        other => other.as_f64().map_or(0.0, f64::abs),
    }
}
