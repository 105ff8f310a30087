//! What each signal must show in a wave.

use super::books::Books;
use super::by_key::KeyTotals;
use super::doubts::Doubt;
use super::formulas::{self, Stepper};
use super::fresh::Freshness;
use super::number::Number;
use super::periods::PeriodSums;
use super::recent::Recent;
use super::revised::Scope;
use super::rules::calendar::Tariff;
use super::rules::definition::Rule;
use super::rules::stateless::Stateless;
use super::rules::time::{Moment, NEVER};
use super::tallies::{Tallier, int};
use super::{Memory, is_float, params, standard_kind};
use wavefront_graph::{Graph, SignalId, Value, WaveTime};

pub enum Verdict {
    Is(Value),
    /// This, or an overflow. A float may differ by its roundings.
    Comes(Number),
    /// An error of any wording, since no value is right.
    Fails,
    /// The oracle does not know.
    Open,
}

/// A signal in a wave. Its inputs have their values.
pub struct View<'a> {
    pub graph: &'a Graph,
    pub id: SignalId,
    pub now: Moment,
    pub time: WaveTime,
    /// It is being started, between two waves, and has no updates.
    pub is_start: bool,
    pub values: &'a [Value],
    pub has_errors: bool,
    pub memory: &'a Memory,
    pub doubt: Doubt,
    /// What the witness shows for it.
    pub witnessed: Option<&'a Value>,
}

/// Whether it is an error with these words.
pub fn says(value: &Value, words: &str) -> bool {
    matches!(value, Value::Error(cause) if cause.contains(words))
}

const FORGOTTEN: &str = "since something dated";
const FAILED: &str = "has a price whose formula fails";
const UNANSWERABLE: &str = "it has no right value";

pub fn is_forgotten(value: &Value) -> bool {
    says(value, FORGOTTEN)
}

/// No other input's error hides such a one.
pub fn is_unknown(value: &Value) -> bool {
    is_forgotten(value) || says(value, UNANSWERABLE)
}

impl View<'_> {
    pub fn inputs(&self) -> &[SignalId] {
        self.graph.inputs(self.id)
    }

    pub fn books(&self) -> &Books {
        let Memory::Facts(books) = self.memory else { unreachable!("the kind is judged only from facts") };
        books
    }

    pub fn error(&self, cause: impl std::fmt::Display) -> Value {
        Value::Error(format!("{}: {cause}", self.graph.name(self.id)).into())
    }

    /// It needs the values of so many inputs, and the updates of the others, which a source's error does not spoil.
    pub fn input_error(&self, values_needed: usize) -> Option<Value> {
        let inputs = if self.has_errors { self.inputs() } else { &[] };
        let exposed =
            inputs.iter().enumerate().filter(|&(place, &id)| place < values_needed || !self.graph.is_source(id));
        let mut errors = exposed.map(|(_, id)| &self.values[id.index()]).filter(|value| value.is_error());
        errors.clone().find(|error| is_unknown(error)).or_else(|| errors.next()).cloned()
    }

    pub fn unless_failed(&self, values_needed: usize, result: Number) -> Verdict {
        self.input_error(values_needed).map_or(Verdict::Comes(result), Verdict::Is)
    }

    /// A bill is unknown just while it has amounts whose price fails. Floats that cancel may leave a rounding.
    fn for_failed_prices(&self) -> Option<Verdict> {
        let sums = self.books().facts.failed_amounts(self.id);
        let is_shown = self.witnessed.is_some_and(|shown| says(shown, FAILED));
        let needs_a_price =
            |sum: &Number| !sum.agrees_with(Number::ZERO) || (is_shown && matches!(sum, Number::Float { .. }));
        sums.iter().any(needs_a_price).then(|| match self.witnessed.is_some_and(is_unknown) {
            true => Verdict::Fails,
            false => Verdict::Is(self.input_error(1).unwrap_or_else(|| self.error(FAILED))),
        })
    }

    /// Whether some input that it has had is unknown, and says just this.
    pub fn is_error_of_former(&self, shown: &Value) -> bool {
        let Memory::Facts(books) = self.memory else { return false };
        let listed = books.facts.definitions[self.id.index()].listings.iter().map(|listing| listing.input);
        let mut former = listed.filter(|input| !self.inputs().contains(input));
        is_unknown(shown) && former.any(|input| self.values.get(input.index()) == Some(shown))
    }

    /// The witness's value if the verdict allows that, and else the one that it asks for.
    pub fn settle(&self, verdict: Verdict) -> Value {
        let allowed = self.witnessed.filter(|&shown| match &verdict {
            _ if self.graph.rests_on_keys(self.id) => true,
            _ if is_forgotten(shown) && self.doubt.may_be_unknown && !says(shown, FAILED) => true,
            _ if self.doubt.is_circular && self.doubt.has_dates && says(shown, UNANSWERABLE) => true,
            _ if self.doubt.was_circular && says(shown, UNANSWERABLE) => true,
            _ if self.is_error_of_former(shown) => true,
            Verdict::Comes(right) => match Number::of(shown) {
                Some(shown) => right.agrees_with(shown),
                None => !right.as_f64().is_finite(),
            },
            Verdict::Is(_) => false,
            Verdict::Fails => shown.is_error(),
            Verdict::Open => true,
        });
        allowed.cloned().unwrap_or_else(|| match verdict {
            Verdict::Is(value) => value,
            Verdict::Comes(right) => {
                let right = right.to_float_if(self.witnessed.is_some() && is_float(self.graph, self.id));
                // A reader of ints may have had a price of floats before an edit.
                let fits = |value: &Value| match *value {
                    Value::Float(float) => is_float(self.graph, self.id) || float.abs() < i64::MAX as f64,
                    _ => true,
                };
                right.to_value().filter(fits).unwrap_or_else(|| self.error(wavefront_graph::Error::overflow()))
            }
            Verdict::Fails | Verdict::Open => self.error("no value is right for this wiring"),
        })
    }
}

pub enum Model {
    Stateless(Stateless),
    Tariff(Box<Tariff>),
    Threshold {
        on_above: i64,
        off_below: i64,
        is_on: bool,
    },
    Digest {
        rounds: i64,
        hash: u64,
    },
    /// A `model`.
    Stepper(Box<Stepper>),
    Tallier(Box<Tallier>),
    /// A `total`, `register`, `energy` or `bill`.
    Total {
        total: Box<Number>,
        reach_ms: u64,
    },
    ByKey(Box<KeyTotals>),
    Recent(Box<Recent>),
    Periods(Box<PeriodSums>),
    Fresh(Box<Freshness>),
    Quarantined(String),
    /// A user's kind, a threshold with delays or floats, and any other that is not written here, such as all that rest on keys.
    Witnessed,
}

impl Model {
    pub fn new(graph: &Graph, id: SignalId, memory: &Memory) -> Self {
        let (kind, params) = (standard_kind(graph, id), params(graph, id));
        let is_whole = |id: &SignalId| matches!(graph.value_type(*id).name(), "int" | "bool");
        let is_whole = || is_whole(&id) && graph.inputs(id).iter().all(is_whole);
        let has_increments = |&input: &SignalId| !graph.is_source(input) && graph.has_increments(input);
        let has_plain_updates = || is_whole() && !graph.inputs(id).iter().any(has_increments);
        let threshold = || {
            let others = ["on_below", "on_delay_ms", "off_delay_ms"];
            let (on_above, off_below) = (params["on_above"].as_i64()?, params["off_below"].as_i64()?);
            (is_whole() && others.iter().all(|name| params[name].is_null())).then_some(Self::Threshold {
                on_above,
                off_below,
                is_on: false,
            })
        };
        let model = match (kind, Rule::new(kind, &params, is_float(graph, id)), memory) {
            _ if graph.rests_on_keys(id) || kind == "invoice" => None,
            (_, Rule::Stateless(kind), _) => Some(Self::Stateless(kind)),
            (_, Rule::Tariff(tariff), _) => Some(Self::Tariff(tariff)),
            ("threshold", ..) => threshold(),
            ("model", ..) => Stepper::new(&params).map(Box::new).map(Self::Stepper),
            ("digest", ..) => {
                has_plain_updates().then(|| Self::Digest { rounds: params["rounds"].as_i64().unwrap_or(1), hash: 0 })
            }
            (.., Memory::Tallies(_)) => {
                Tallier::new(kind, &params).filter(|_| has_plain_updates()).map(Box::new).map(Self::Tallier)
            }
            ("total" | "register" | "energy" | "bill", ..) => Some(Self::Total { total: Box::default(), reach_ms: 0 }),
            ("total_by_key", ..) => Some(Self::ByKey(Box::default())),
            ("window" | "peak" | "count", ..) => Some(Self::Recent(Box::new(Recent::new(kind, &params)))),
            (_, Rule::Periods(_), _) => Some(Self::Periods(Box::new(PeriodSums::new(kind, &params)))),
            _ => Freshness::new(kind, &params).map(Box::new).map(Self::Fresh),
        };
        model.unwrap_or(Self::Witnessed)
    }

    /// Takes the state of the model that it replaces, and keeps its own params.
    pub fn inherit(&mut self, earlier: Self, now: Moment) {
        match (self, earlier) {
            (model, earlier @ Self::Quarantined(_)) => *model = earlier,
            (Self::Stateless(_) | Self::Tariff(_), _) => {}
            (Self::Threshold { is_on, .. }, Self::Threshold { is_on: was_on, .. }) => *is_on = was_on,
            (Self::Digest { hash, .. }, Self::Digest { hash: kept, .. }) => *hash = kept,
            (Self::Recent(recent), Self::Recent(kept)) => recent.inherit(*kept, now),
            (Self::Periods(periods), Self::Periods(kept)) => periods.inherit(*kept),
            (Self::Stepper(stepper), Self::Stepper(kept)) => stepper.inherit(*kept),
            (Self::Fresh(fresh), Self::Fresh(kept)) => fresh.inherit(*kept),
            (model @ Self::ByKey(_), earlier @ Self::ByKey(_)) => *model = earlier,
            (Self::Total { .. }, Self::Total { .. }) => {}
            (model, _) => *model = Self::Witnessed,
        }
    }

    /// Whether it can change though the updates and values of its inputs do not.
    pub fn is_timed(&self) -> bool {
        match self {
            Self::Stateless(_) | Self::Threshold { .. } | Self::Digest { .. } => false,
            Self::Tallier(tallier) => tallier.is_timed(),
            _ => true,
        }
    }

    pub fn judge(&mut self, view: &View) -> Verdict {
        let mut values = view.inputs().iter().map(|input| &view.values[input.index()]);
        let mut grave = values.clone().filter(|it| it.is_error() && !says(it, "for lack of a reading"));
        match (self, view.memory) {
            (Self::Quarantined(cause), _) => Verdict::Is(view.error(cause)),
            (Self::Stateless(Stateless::SumKnown | Stateless::CountKnown), _) if grave.clone().next().is_some() => {
                Verdict::Is(grave.clone().find(|it| is_unknown(it)).or(grave.next()).expect("there is one").clone())
            }
            (Self::Stateless(Stateless::Formula(formula)), _) => formulas::judge(formula, view),
            (Self::Stepper(stepper), _) => stepper.judge(view),
            (Self::Stateless(kind), _) => match kind.of(values.map(Number::of)) {
                Some(number) => Verdict::Comes(number),

                None => view.unless_failed(usize::MAX, Number::ZERO),
            },
            _ if view.doubt.must_fail => Verdict::Fails,
            _ if view.doubt.is_open => Verdict::Open,
            (Self::Total { total, reach_ms }, Memory::Facts(books)) => {
                **total = if books.is_afresh { Number::ZERO } else { **total };
                let (definition, mut has_dated) = (&books.facts.definitions[view.id.index()], false);
                if !view.is_start {
                    books.new_growth(view.id, reach_ms, &|_| NEVER, |part| {
                        **total += part.value;
                        has_dated |= part.at.is_dated() && !part.value.is_zero();
                    });
                }
                match view.doubt.prices_own_reading && has_dated && !books.is_afresh {
                    true => Verdict::Fails,
                    false => view
                        .for_failed_prices()
                        .unwrap_or_else(|| view.unless_failed(definition.price.iter().len(), **total)),
                }
            }
            (Self::Tariff(tariff), _) => {
                Verdict::Comes(if view.is_start { tariff.price } else { tariff.at(view.now.date_ms) })
            }
            (Self::Threshold { on_above, off_below, is_on }, _) => match values.next().expect("it has an input") {
                error @ Value::Error(_) => Verdict::Is(error.clone()),
                value => {
                    *is_on = int(value) > *on_above || (*is_on && int(value) >= *off_below);
                    Verdict::Is(Value::Bool(*is_on))
                }
            },
            (Self::Digest { rounds, hash }, memory) => {
                if !view.is_start && memory.has_updates(view.inputs()) {
                    *hash = digest(*hash, values.map(int), *rounds);
                }
                view.unless_failed(usize::MAX, i128::from(*hash >> 33).into())
            }
            (Self::Tallier(tallier), Memory::Tallies(tallies)) => tallier.judge(view, tallies),
            (Self::ByKey(totals), _) => totals.judge(view),
            (Self::Recent(recent), _) => {
                recent.judge(view, if view.books().is_afresh { Scope::All } else { Scope::News })
            }
            (Self::Periods(periods), _) => periods.judge(view),
            (Self::Fresh(fresh), _) => fresh.judge(view),
            _ => Verdict::Open,
        }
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
