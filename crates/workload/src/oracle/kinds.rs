//! The standard kinds on ints, in the plainest form that is exact.

use super::{Signals, overflow};
use serde_json::Value as Json;
use std::collections::VecDeque;
use wavefront_graph::{Graph, SignalId, Value};

pub enum Model {
    Sum,
    Min,
    Max,
    Linear { weights: Vec<i64>, offset: i64, divisor: i64 },
    Threshold { on_above: i64, off_below: i64, is_on: bool },
    Total(i128),
    Count(u64),
    Window { ms: u64, waves: VecDeque<(u64, i128)>, total: i128 },
    Bill { held: i128, owed: Wide },
    Digest { rounds: i64, hash: u64 },
}

/// A bool counts as 0 or 1. An error adds nothing to a sum of updates.
#[inline]
pub fn number(value: &Value) -> i64 {
    match *value {
        Value::Int(int) => int,
        Value::Bool(flag) => flag.into(),
        _ => 0,
    }
}

impl Model {
    /// `None` for a user's kind, for floats, and for a threshold with delays.
    pub fn new(graph: &Graph, id: SignalId, params: Json) -> Option<Self> {
        let is_whole = |&signal: &SignalId| matches!(graph.value_type(signal).name(), "int" | "bool");
        if !graph.inputs(id).iter().chain([&id]).all(is_whole) {
            return None;
        }
        let int_or = |name: &str, default: i64| params.get(name).map_or(Some(default), Json::as_i64);
        Some(match graph.kind(id) {
            "sum" => Self::Sum,
            "min" => Self::Min,
            "max" => Self::Max,
            "linear" => Self::Linear {
                weights: params["weights"].as_array()?.iter().map(Json::as_i64).collect::<Option<_>>()?,
                offset: int_or("offset", 0)?,
                divisor: int_or("divisor", 1)?,
            },
            "threshold" if int_or("on_delay_ms", 0)? == 0 && int_or("off_delay_ms", 0)? == 0 => Self::Threshold {
                on_above: params["on_above"].as_i64()?,
                off_below: params["off_below"].as_i64()?,
                is_on: false,
            },
            "total" => Self::Total(0),
            "count" => Self::Count(0),
            "window" => Self::Window { ms: params["ms"].as_u64()?, waves: VecDeque::new(), total: 0 },
            "bill" => Self::Bill { held: 0, owed: Wide::default() },
            "digest" => Self::Digest { rounds: int_or("rounds", 1)?, hash: 0 },
            _ => return None,
        })
    }

    /// Takes the state of a model of the same kind, and keeps its own params.
    pub fn inherit(&mut self, earlier: Self) {
        match (self, earlier) {
            (Self::Threshold { is_on, .. }, Self::Threshold { is_on: was_on, .. }) => *is_on = was_on,
            (Self::Window { waves, total, .. }, Self::Window { waves: kept, total: sum, .. }) => {
                (*waves, *total) = (kept, sum);
            }
            (Self::Digest { hash, .. }, Self::Digest { hash: kept, .. }) => *hash = kept,
            (Self::Linear { .. }, _) => {}
            (without_params, earlier) => *without_params = earlier,
        }
    }

    pub fn is_timed(&self) -> bool {
        matches!(self, Self::Window { .. })
    }

    /// A source's overflow does not spoil its updates, so it does not reach a reactor that needs only those.
    fn first_error<'a>(&self, graph: &Graph, inputs: &[SignalId], signals: &'a Signals) -> Option<&'a Value> {
        let values_needed = match self {
            Self::Total(_) | Self::Window { .. } => 0,
            Self::Bill { .. } => 1,
            _ => inputs.len(),
        };
        let exposed = inputs.iter().enumerate().filter(|&(place, &id)| place < values_needed || !graph.is_source(id));
        exposed.map(|(_, id)| &signals.values[id.index()]).find(|value| value.is_error())
    }

    /// The first input that is an error shows in place of the result, though accumulators go on beneath it.
    pub fn evaluate(&mut self, graph: &Graph, id: SignalId, signals: &Signals, now_ms: u64) -> Value {
        let inputs = graph.inputs(id);
        let values = inputs.iter().map(|input| &signals.values[input.index()]);
        let error = if signals.error_count == 0 { None } else { self.first_error(graph, inputs, signals) };
        let numbers = values.map(number);
        let first = || &signals.values[inputs[0].index()];
        let update_count = || inputs.iter().map(|input| signals.counts[input.index()]).sum::<u64>();
        let update_sum = |inputs: &[SignalId]| inputs.iter().map(|input| signals.sums[input.index()]).sum::<i128>();
        let exact = match self {
            Self::Sum => Some(numbers.map(i128::from).sum()),
            Self::Min => numbers.min().map(i128::from),
            Self::Max => numbers.max().map(i128::from),
            Self::Linear { weights, offset, divisor } => {
                let mut sum = Wide::default();
                sum.add_product((*offset).into(), 1);
                numbers.zip(weights).for_each(|(value, weight)| sum.add_product(value.into(), *weight));
                sum.get().and_then(|sum| sum.checked_div((*divisor).into()))
            }
            Self::Threshold { .. } if first().is_error() => None,
            Self::Threshold { on_above, off_below, is_on } => {
                if number(first()) > *on_above {
                    *is_on = true;
                } else if number(first()) < *off_below {
                    *is_on = false;
                }
                return Value::Bool(*is_on);
            }
            Self::Total(total) => {
                *total += update_sum(inputs);
                Some(*total)
            }
            Self::Count(count) => {
                *count += update_count();
                return Value::Int(*count as i64);
            }
            Self::Window { ms, waves, total } => {
                let sum = if signals.has_news(id) { update_sum(inputs) } else { 0 };
                waves.extend((sum != 0).then_some((now_ms, sum)));
                let expired = waves.iter().take_while(|(time_ms, _)| time_ms.saturating_add(*ms) <= now_ms).count();
                *total += sum - waves.drain(..expired).map(|(_, sum)| sum).sum::<i128>();
                Some(*total)
            }
            Self::Bill { held, owed } => {
                *held += update_sum(&inputs[1..]);
                if !first().is_error() {
                    owed.add_product(std::mem::take(held), number(first()));
                }
                owed.get()
            }
            Self::Digest { rounds, hash } => {
                if update_count() > 0 {
                    *hash = digest(*hash, numbers, *rounds);
                }
                Some((*hash >> 33).into())
            }
        };
        let fitted = || exact.and_then(|exact| i64::try_from(exact).ok()).map(Value::Int);
        error.cloned().or_else(fitted).unwrap_or_else(|| overflow(graph, id))
    }
}

fn digest(mut hash: u64, numbers: impl Iterator<Item = i64>, rounds: i64) -> u64 {
    for number in numbers {
        hash = (hash ^ number as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    }
    for _ in 0..rounds {
        hash = (hash ^ (hash >> 29)).wrapping_mul(0xBF58_476D_1CE4_E5B9).wrapping_add(1);
    }
    hash
}

/// `high` × 2^64 + `low`: a sum of products can pass 128 bits on its way to a result that fits.
#[derive(Default)]
pub struct Wide {
    high: i128,
    low: u64,
}

impl Wide {
    fn add_product(&mut self, a: i128, b: i64) {
        let low = i128::from(a as u64) * i128::from(b);
        let (sum, carry) = self.low.overflowing_add(low as u64);
        self.high += (a >> 64) * i128::from(b) + (low >> 64) + i128::from(carry);
        self.low = sum;
    }

    fn get(&self) -> Option<i128> {
        self.high.checked_mul(1 << 64)?.checked_add(self.low.into())
    }
}
