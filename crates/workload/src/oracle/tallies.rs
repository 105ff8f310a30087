//! Undated updates of a graph that never changes. No result needs an earlier update again, so none is kept.

use super::kinds::{Verdict, View};
use super::number::Number;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde_json::Value as Json;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use wavefront_graph::{Graph, Merge, SignalId, Update, Value};

/// Keys below this index a vector, which is quicker than a map.
const SMALL_KEYS: u64 = 16;
/// Fewer are not worth waking other threads for.
const PARALLEL_BATCHES_MIN: usize = 256;

pub struct Tallies {
    mergers: Vec<Merger>,
    /// By signal, how many updates it has had in this wave, and their sum.
    pub updates: Vec<(u64, i128)>,
}

/// Of a source of ints.
struct Merger {
    merge: Merge,
    merged: i128,
    small_keys: Vec<i64>,
    large_keys: Option<Box<FxHashMap<u64, i64>>>,
}

/// A bool counts as 0 or 1. An error adds nothing to a sum of updates.
#[inline]
pub fn int(value: &Value) -> i64 {
    match *value {
        Value::Int(int) => int,
        Value::Bool(flag) => flag.into(),
        _ => 0,
    }
}

impl Merger {
    #[inline]
    fn write(&mut self, update: &Update, (count, sum): &mut (u64, i128), written: &mut Vec<SignalId>) {
        let value = update.value.as_ref().map_or(0, int);
        written.extend((*count == 0).then_some(update.source));
        (*count, *sum) = (*count + 1, *sum + i128::from(value));
        self.merged = i128::from(value)
            + match self.merge {
                Merge::Last => 0,
                Merge::Sum => self.merged,
                Merge::SumByKey => self.merged - i128::from(std::mem::replace(self.latest(update.key), value)),
            };
    }

    #[inline]
    fn latest(&mut self, key: u64) -> &mut i64 {
        if key >= SMALL_KEYS {
            return self.large_keys.get_or_insert_default().entry(key).or_default();
        }
        if self.small_keys.len() <= key as usize {
            self.small_keys.reserve_exact(key as usize + 1 - self.small_keys.len());
            self.small_keys.resize(key as usize + 1, 0);
        }
        &mut self.small_keys[key as usize]
    }
}

impl Tallies {
    pub fn new(graph: &Graph) -> Self {
        let merger = |id| Merger { merge: graph.merge(id), merged: 0, small_keys: Vec::new(), large_keys: None };
        Self {
            mergers: graph.ids().take(graph.source_count()).map(merger).collect(),
            updates: vec![(0, 0); graph.len()],
        }
    }

    /// Gives the sources that it has written to. Each core takes a range of them, and only the batches that `reach` into it.
    pub fn write<B: Sync, U: Iterator<Item = Update>>(
        &mut self,
        batches: &[B],
        reach: impl Fn(&B) -> RangeInclusive<SignalId> + Sync,
        updates: impl Fn(&B) -> U + Sync,
    ) -> Vec<SignalId> {
        let write = |first: usize, mergers: &mut [Merger], tallies: &mut [_], batches: &mut dyn Iterator<Item = &B>| {
            let mut written = Vec::new();
            batches.flat_map(&updates).for_each(|update| {
                let place = update.source.index().wrapping_sub(first);
                if let Some(merger) = mergers.get_mut(place) {
                    merger.write(&update, &mut tallies[place], &mut written);
                }
            });
            written.sort_unstable();
            written
        };
        if batches.len() < PARALLEL_BATCHES_MIN {
            return write(0, &mut self.mergers, &mut self.updates, &mut batches.iter());
        }
        let reaches: Vec<_> = batches.par_iter().with_min_len(4096).map(&reach).collect();
        let len = self.mergers.len().div_ceil(2 * rayon::current_num_threads());
        let ranges = self.mergers.par_chunks_mut(len).zip(self.updates.par_chunks_mut(len)).enumerate();
        let written = ranges.flat_map_iter(|(range, (mergers, tallies))| {
            let is_near = |reach: &RangeInclusive<SignalId>| {
                (reach.start().index() / len..=reach.end().index() / len).contains(&range)
            };
            let mut near = batches.iter().zip(&reaches).filter(|(_, reach)| is_near(reach)).map(|(batch, _)| batch);
            write(range * len, mergers, tallies, &mut near)
        });
        written.collect()
    }

    /// What its updates make of it, without its `initial`.
    pub fn merged(&self, source: SignalId) -> Number {
        self.mergers[source.index()].merged.into()
    }

    pub fn count(&self, inputs: &[SignalId]) -> u64 {
        inputs.iter().map(|input| self.updates[input.index()].0).sum()
    }

    fn sum(&self, inputs: &[SignalId]) -> Number {
        inputs.iter().map(|input| self.updates[input.index()].1).sum::<i128>().into()
    }
}

/// The kinds that add up updates, each with its result so far.
pub struct Tallier {
    total: Number,
    kind: Tallying,
}

enum Tallying {
    Total,
    Count,
    Window { ms: u64, waves: VecDeque<(u64, Number)> },
    Bill { held: Number },
}

impl Tallier {
    pub fn new(kind: &str, params: &Json) -> Option<Self> {
        let kind = match kind {
            "total" => Tallying::Total,
            "count" => Tallying::Count,
            "window" if params.get("step_ms").is_none() => {
                Tallying::Window { ms: params["ms"].as_u64()?, waves: VecDeque::new() }
            }
            "bill" => Tallying::Bill { held: Number::ZERO },
            _ => return None,
        };
        Some(Self { total: Number::ZERO, kind })
    }

    pub fn is_timed(&self) -> bool {
        matches!(self.kind, Tallying::Window { .. })
    }

    pub fn judge(&mut self, view: &View, tallies: &Tallies) -> Verdict {
        let inputs = view.inputs();
        match &mut self.kind {
            Tallying::Total => self.total += tallies.sum(inputs),
            Tallying::Count => {
                self.total += i128::from(tallies.count(inputs)).into();
                return Verdict::Comes(self.total);
            }
            Tallying::Window { ms, waves } => {
                let sum = tallies.sum(inputs);
                waves.extend((!sum.is_zero()).then_some((view.now.time_ms, sum)));
                let expired = waves.partition_point(|(time_ms, _)| time_ms.saturating_add(*ms) <= view.now.time_ms);
                self.total += sum - waves.drain(..expired).map(|(_, sum)| sum).sum();
            }
            Tallying::Bill { held } => {
                *held += tallies.sum(&inputs[1..]);
                if let Some(price) = Number::of(&view.values[inputs[0].index()]) {
                    self.total += std::mem::take(held) * price;
                }
                return view.unless_failed(1, self.total);
            }
        }
        view.unless_failed(0, self.total)
    }
}
