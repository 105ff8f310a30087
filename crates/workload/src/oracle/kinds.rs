//! The standard kinds on ints, in the plainest form that is exact.

use super::bill::Bill;
use super::by_key::TotalByKey;
use super::periods::{Calendar, Periods};
use super::price::Price;
use super::register::Register;
use super::spans::{Peak, Window};
use super::{Growth, Signals, Specs, has_increments, overflow};
use serde_json::Value as Json;
use wavefront_graph::{Change, Graph, SignalId, Value};

pub enum Model {
    Stateless(Stateless),
    Threshold { on_above: i64, off_below: i64, is_on: bool },
    Total(i128),
    TotalByKey(Box<TotalByKey>),
    Count(i64),
    Window { ms: u64, window: Box<Window> },
    Peak { ms: u64, empty: i64, peak: Box<Peak> },
    Bill(Box<Bill>),
    Register { dial: Option<i64>, register: Box<Register> },
    SoFar(Box<Calendar>, Box<Periods>),
    Digest { rounds: i64, hash: u64 },
}

#[derive(PartialEq)]
pub enum Stateless {
    Sum,
    Min,
    Max,
    Linear { weights: Vec<i64>, offset: i64, divisor: i64 },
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

fn int_or(params: &Json, name: &str, default: i64) -> Option<i64> {
    params.get(name).map_or(Some(default), Json::as_i64)
}

impl Stateless {
    pub fn new(kind: &str, params: &Json) -> Option<Self> {
        Some(match kind {
            "sum" => Self::Sum,
            "min" => Self::Min,
            "max" => Self::Max,
            "linear" => Self::Linear {
                weights: params["weights"].as_array()?.iter().map(Json::as_i64).collect::<Option<_>>()?,
                offset: int_or(params, "offset", 0)?,
                divisor: int_or(params, "divisor", 1)?,
            },
            _ => return None,
        })
    }

    fn tell_growth(&self, graph: &Graph, id: SignalId, signals: &Signals, growth: &mut Growth) {
        let inputs = graph.inputs(id);
        let has_jumped = signals.stirred.contains(&id) || inputs.iter().any(|&input| signals.has_jumped(input));
        if has_jumped && !matches!(self, Self::Min | Self::Max) {
            growth.note_jump();
        }
        let is_unsure = |input: &SignalId| {
            signals.values[input.index()].is_error() || signals.previous.get(input).is_some_and(Value::is_error)
        };
        let tells = |&input: &SignalId| !graph.is_source(input) && signals.growth(graph, input).next().is_some();
        match self {
            Self::Sum if has_jumped || inputs.iter().any(|input| is_unsure(input) || tells(input)) => {
                let terms = inputs.iter().flat_map(|&input| signals.growth_of_level(graph, input));
                terms.for_each(|(at_ms, amount, factor)| growth.add_product(at_ms, amount, factor));
            }
            Self::Linear { weights, offset, divisor } if has_jumped || inputs.iter().any(is_unsure) => {
                let [mut before, mut now] = [(); 2].map(|()| Wide::default());
                for (&input, &weight) in inputs.iter().zip(weights) {
                    let value = i128::from(number(&signals.values[input.index()]));
                    let grown = signals.growth_of_level(graph, input).into_iter();
                    let grown = grown.fold(0, |sum: i128, (_, a, b)| sum.wrapping_add(a.wrapping_mul(b.into())));
                    before.add_product(value.wrapping_sub(grown), weight);
                    now.add_product(value, weight);
                }
                let result = |mut sum: Wide| {
                    sum.add_product((*offset).into(), 1);
                    i64::try_from(sum.get()?.checked_div((*divisor).into())?).ok().map(i128::from)
                };
                if let (Some(before), Some(now)) = (result(before), result(now)) {
                    growth.add(None, now - before);
                }
            }
            _ => {}
        }
    }

    pub fn of(&self, numbers: impl Iterator<Item = i64>) -> Option<i128> {
        match self {
            Self::Sum => Some(numbers.map(i128::from).sum()),
            Self::Min => numbers.min().map(i128::from),
            Self::Max => numbers.max().map(i128::from),
            Self::Linear { weights, offset, divisor } => {
                let mut sum = Wide::default();
                sum.add_product((*offset).into(), 1);
                numbers.zip(weights).for_each(|(value, weight)| sum.add_product(value.into(), *weight));
                sum.get().and_then(|sum| sum.checked_div((*divisor).into()))
            }
        }
    }
}

impl Model {
    pub fn is_whole(graph: &Graph, id: SignalId) -> bool {
        graph
            .inputs(id)
            .iter()
            .chain([&id])
            .all(|&signal| matches!(graph.value_type(signal).name(), "int" | "bool" | "keyed"))
    }

    /// `None` for floats, for a threshold with delays or a lower limit, and for the kinds that are not written here.
    pub fn new(graph: &Graph, specs: &Specs, id: SignalId) -> Option<Self> {
        let params = Self::is_whole(graph, id).then(|| super::params(graph, specs, id))?;
        let int_or = |name, default| int_or(params, name, default);
        let has_delays = || int_or("on_delay_ms", 0) != Some(0) || int_or("off_delay_ms", 0) != Some(0);
        Some(match super::standard_kind(graph, id) {
            "threshold" if !has_delays() && params.get("on_below").is_none() => Self::Threshold {
                on_above: params["on_above"].as_i64()?,
                off_below: params["off_below"].as_i64()?,
                is_on: false,
            },
            "total" => Self::Total(0),
            "total_by_key" => Self::TotalByKey(Box::default()),
            "count" => Self::Count(0),
            "window" if params.get("step_ms").is_none() => {
                Self::Window { ms: params["ms"].as_u64()?, window: Box::default() }
            }
            "peak" => {
                let ms = params["ms"].as_u64().unwrap_or(u64::MAX);
                Self::Peak { ms, empty: int_or("empty", 0)?, peak: Box::default() }
            }
            "bill" => Self::Bill(Box::new(Bill::new(graph, specs, id)?)),
            "register" if params.get("leave_out_forgotten").is_some() => return None,
            "register" if graph.inputs(id).iter().any(|&input| has_increments(graph, input)) => return None,
            "register" => Self::Register { dial: params["rollover"].as_i64(), register: Box::default() },
            "so_far" => {
                Self::SoFar(Box::new(Calendar::new(params)?), Box::new(Periods::of(graph, graph.inputs(id)[0])))
            }
            "digest" => Self::Digest { rounds: int_or("rounds", 1)?, hash: 0 },
            kind => Self::Stateless(Stateless::new(kind, params)?),
        })
    }

    /// Takes the state of a model of the same kind, and keeps its own params.
    pub fn inherit(&mut self, earlier: Self) {
        match (self, earlier) {
            (Self::Threshold { is_on, .. }, Self::Threshold { is_on: was_on, .. }) => *is_on = was_on,
            (Self::Window { window, .. }, Self::Window { window: kept, .. }) => *window = kept,
            (Self::Peak { peak, .. }, Self::Peak { peak: kept, .. }) => *peak = kept,
            (Self::Bill(bill), Self::Bill(kept)) => bill.inherit(*kept),
            (Self::Register { register, .. }, Self::Register { register: kept, .. }) => *register = kept,
            (Self::SoFar(_, periods), Self::SoFar(_, kept)) => periods.inherit(*kept),
            (Self::Digest { hash, .. }, Self::Digest { hash: kept, .. }) => *hash = kept,
            (Self::Stateless(_), _) => {}
            (without_params, earlier) => *without_params = earlier,
        }
    }

    /// Whether it can change though no input has news.
    pub fn is_timed(&self) -> bool {
        match self {
            Self::Bill(bill) => matches!(bill.price.present, Price::Stateless(..)),
            _ => matches!(self, Self::Window { .. } | Self::Peak { .. } | Self::SoFar(..) | Self::Register { .. }),
        }
    }

    /// The signals whose changes it needs one by one, if it `passes_on` its own or not.
    pub fn watches(&self, graph: &Graph, id: SignalId, passes_on: bool) -> Vec<SignalId> {
        let inputs = graph.inputs(id).iter().copied();
        match self {
            Self::Bill(bill) => bill.price.present.sources(),
            Self::Peak { .. } | Self::Register { .. } | Self::SoFar(..) | Self::TotalByKey(_) => inputs.collect(),
            Self::Stateless(Stateless::Sum | Stateless::Linear { .. }) if passes_on => inputs.collect(),
            _ => vec![],
        }
    }

    /// A source's overflow does not spoil its updates, so it does not reach a reactor that needs only those.
    fn first_error<'a>(&self, graph: &Graph, inputs: &[SignalId], signals: &'a Signals) -> Option<&'a Value> {
        let values_needed = match self {
            Self::Total(_) | Self::TotalByKey(_) | Self::Window { .. } | Self::Peak { .. } | Self::Register { .. } => 0,
            Self::Bill(_) => 1,
            _ => inputs.len(),
        };
        let exposed = inputs.iter().enumerate().filter(|&(place, &id)| place < values_needed || !graph.is_source(id));
        let mut errors = exposed.map(|(_, id)| &signals.values[id.index()]).filter(|value| value.is_error());
        let is_unknown = |value: &&Value| matches!(value, Value::Error(it) if it.contains("since something dated"));
        errors.clone().find(is_unknown).or_else(|| errors.next())
    }

    /// The first input that is an error shows in place of the result, though accumulators go on beneath it.
    pub fn evaluate(
        &mut self,
        graph: &Graph,
        id: SignalId,
        signals: &Signals,
        passed: &mut Vec<Change<Value>>,
    ) -> Value {
        let inputs = graph.inputs(id);
        let values = inputs.iter().map(|input| &signals.values[input.index()]);
        let error = if signals.error_count == 0 { None } else { self.first_error(graph, inputs, signals) };
        let numbers = values.map(number);
        let first = || &signals.values[inputs[0].index()];
        let update_count = || inputs.iter().map(|input| signals.counts[input.index()]).sum::<u64>();
        let update_sum = |inputs: &[SignalId]| {
            let amends = signals.amended(id).map(|(_, amount)| amount);
            inputs.iter().map(|input| signals.sums[input.index()]).chain(amends).sum::<i128>()
        };
        let dated = |inputs| signals.dated_and_amended(graph, id, inputs).into_iter();
        let mut growth = Growth(signals.is_watched(id).then_some(&mut *passed));
        let exact = match self {
            Self::Stateless(kind) => {
                if growth.0.is_some() {
                    kind.tell_growth(graph, id, signals, &mut growth);
                }
                kind.of(numbers)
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
                if growth.0.is_some() {
                    let mut undated = update_sum(inputs);
                    for (at_ms, amount) in dated(inputs) {
                        growth.add(Some(at_ms), amount);
                        undated -= amount;
                    }
                    growth.add(None, undated);
                }
                Some(*total)
            }
            Self::TotalByKey(totals) => return totals.step(graph, id, signals, error),
            Self::Count(count) => {
                let meters = inputs.iter().filter(|&&input| signals.has_dates && has_increments(graph, input));
                let taken_back =
                    meters.flat_map(|&input| signals.changes_of(graph, input)).filter(|it| it.new.is_none());
                let spare: i64 = inputs.iter().flat_map(|&input| signals.spare_parts(input)).map(|it| it.1).sum();
                // One that was added later may be told to take back what it never counted.
                *count = (*count + update_count() as i64 - taken_back.count() as i64 - spare).max(0);
                return Value::Int(*count);
            }
            Self::Window { ms, window } => {
                let inputs = if signals.has_news(id) { inputs } else { &[] };
                let dated_inputs = inputs.iter().filter(|input| !signals.changes[input.index()].is_empty());
                let amends = signals.amends_of(id).iter().map(|amend| amend.change.clone());
                let changes = dated_inputs.flat_map(|&input| signals.changes_of(graph, input)).chain(amends);
                let corrected = changes.filter_map(|change| change.old.and(change.at_ms));
                let total = window.step(*ms, signals.time, update_sum(inputs), dated(inputs), corrected);
                if total.is_none() && error.is_none() {
                    let cause = "a corrected reading has expired that may have left before the clocks were set back";
                    return Value::Error(format!("{}: unknown, until {cause}", graph.name(id)).into());
                }
                total
            }
            Self::Peak { ms, empty, peak } => Some(peak.step(*ms, graph, id, signals).unwrap_or((*empty).into())),
            Self::Bill(bill) => bill.step(signals, update_sum(&inputs[1..]), dated(&inputs[1..]), &mut growth),
            Self::Register { dial, register } => {
                let total = register.step(dial.map(i128::from), graph, id, signals, passed);
                if let Some(at_ms) = register.left_out_ms {
                    let (name, time) =
                        (graph.name(id), jiff::Timestamp::from_millisecond(at_ms as i64).unwrap_or_default());
                    let cause = format!("unknown, since something dated {time} came after it had forgotten that time");
                    return Value::Error(
                        format!("{name}: {cause}; give it leave_out_forgotten to go on without that").into(),
                    );
                }
                Some(total)
            }
            Self::SoFar(calendar, periods) => {
                let value = (!first().is_error()).then(|| number(first()));
                let seen = (value, signals.has_jumped(inputs[0]));
                periods.step(calendar, signals.time.clock_ms(), seen, signals.growth(graph, inputs[0]))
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
    pub fn add_product(&mut self, a: i128, b: i64) {
        let low = i128::from(a as u64) * i128::from(b);
        let (sum, carry) = self.low.overflowing_add(low as u64);
        self.high += (a >> 64) * i128::from(b) + (low >> 64) + i128::from(carry);
        self.low = sum;
    }

    pub fn subtract(&mut self, other: &Self) {
        let (low, borrow) = self.low.overflowing_sub(other.low);
        (self.high, self.low) = (self.high - other.high - i128::from(borrow), low);
    }

    pub fn get(&self) -> Option<i128> {
        self.high.checked_mul(1 << 64)?.checked_add(self.low.into())
    }
}
