//! What the graph has said of a signal, for each time.

use super::calendar::{Calendar, Tariff};
use super::stateless::Stateless;
use super::time::{Moment, Steps};
use super::tracks::Metering;
use crate::oracle::number::Number;
use serde_json::Value as Json;
use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use wavefront_graph::{Merge, SignalId, Value};

#[derive(Clone, Default)]
pub struct Definition {
    pub name: String,
    pub role: Role,
    pub is_total: bool,
    pub has_increments: bool,
    pub is_float: bool,
    /// What a running total of ints shows before any amount, by the latest graph.
    pub start: Number,
    /// Some reactor has lost it as an input.
    pub was_lost: bool,
    /// At the latest edit, a cluster took it for used since it may lack some of its amounts.
    pub counts_as_used: bool,
    /// The ways of metering it that began when a cluster may have lacked some of its updates.
    pub partial_tracks: Vec<Metering>,
    /// It has taken the place of a signal of its name, whose forms it has for the times before.
    pub is_replacement: bool,
    /// It is a formula, and the latest edit has set that.
    pub is_redefined: bool,
    /// Whether it had had no amount before the latest edit, if its inputs tell that.
    pub was_unfed: Option<bool>,
    /// The signal of its name, during the edit that replaces it.
    pub replaces: Option<SignalId>,
    pub form: Steps<Form>,
    /// Every input that it has ever taken amounts from.
    pub listings: Vec<Listing>,
    /// Of a bill, or the mapping of a `group_sum`.
    pub price: Option<Steps<SignalId>>,
    /// Every signal whose changes have ever been changes of that price.
    pub price_parts: Vec<PricePart>,
    /// An amount of it has once met an error for which no later price stands in. That only spares other bills a search.
    pub has_met_a_failure: Arc<AtomicBool>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Role {
    Source(Merge),
    /// `total`, `total_by_key`, `register`, `energy` and `bill`.
    Adds,
    /// `window`, `peak` and `count`.
    Counts,
    /// A `sum`, `linear`, `group_sum` or `pick` of running totals.
    Relays,
    /// `so_far` and `close`.
    Follows,
    #[default]
    Other,
}

#[derive(Clone)]
pub struct Listing {
    pub input: SignalId,
    /// As [`Definition::takes_growth_of`] has it now.
    pub takes_growth: bool,
    /// One for each time that it is listed.
    pub weights: Steps<Cow<'static, [Number]>>,
}

#[derive(Clone, Copy, PartialEq)]
pub struct PricePart {
    pub signal: SignalId,
    pub goes_by_waves: bool,
}

#[derive(Clone, Default, PartialEq)]
pub struct Form {
    pub kind: String,
    pub params: Json,
    pub inputs: Vec<SignalId>,
    pub rule: Rule,
    /// A price may have had another type.
    pub is_float: bool,
}

#[derive(Clone, Default, PartialEq)]
pub enum Rule {
    Source {
        initial: Value,
        starts_empty: bool,
    },
    Stateless(Stateless),
    Tariff(Box<Tariff>),
    Meters(Metering),
    Periods(Calendar),
    Lookup,
    #[default]
    Other,
}

impl Rule {
    pub fn new(kind: &str, params: &Json, is_float: bool) -> Self {
        let rule = match kind {
            "tariff" => Tariff::new(params).map(Box::new).map(Self::Tariff),
            "register" | "energy" => Some(Self::Meters(Metering::new(kind, params, is_float))),
            "lookup" => Some(Self::Lookup),
            "so_far" | "close" | "invoice" => Calendar::new(params).map(Self::Periods),
            _ => Stateless::new(kind, params, is_float).map(Self::Stateless),
        };
        rule.unwrap_or(Self::Other)
    }

    pub fn is_formula(&self) -> bool {
        matches!(self, Self::Stateless(_) | Self::Tariff(_))
    }
}

impl Form {
    pub fn metering(&self) -> Option<&Metering> {
        if let Rule::Meters(metering) = &self.rule { Some(metering) } else { None }
    }

    pub fn offset_and_divisor(&self) -> (Number, Number) {
        match &self.rule {
            Rule::Stateless(Stateless::Linear(line)) => (line.offset + line.start, line.divisor),
            _ => (Number::ZERO, Number::ONE),
        }
    }
}

impl Definition {
    pub fn is_source(&self) -> bool {
        matches!(self.role, Role::Source(_))
    }

    /// Whether it takes the input's amounts as a running total. If not, it takes its updates.
    #[inline]
    pub fn takes_growth_of(&self, input: &Self) -> bool {
        if matches!(self.role, Role::Relays | Role::Follows) { input.is_total } else { input.has_increments }
    }

    /// Whether all that it has of the input is its values in the waves.
    pub fn takes_values_of(&self, input: &Self) -> bool {
        !self.takes_growth_of(input) && (self.role == Role::Follows || !input.is_source())
    }

    pub fn renumber(&mut self, mut number: impl FnMut(SignalId) -> SignalId) {
        let inputs = self.form.all_mut().flat_map(|form| &mut form.inputs).filter(|it| **it != super::edits::NO_PLAN);
        let prices =
            self.price.iter_mut().flat_map(Steps::all_mut).chain(self.price_parts.iter_mut().map(|it| &mut it.signal));
        inputs.chain(prices).chain(self.listings.iter_mut().map(|it| &mut it.input)).for_each(|id| *id = number(*id));
    }

    pub fn divides(&self) -> bool {
        self.role == Role::Relays && self.form.all().any(|form| form.offset_and_divisor().1.as_f64() != 1.0)
    }

    /// Each that it has had, once. For a kind that takes updates as they are, that is `None`.
    #[inline]
    pub fn meterings(&self) -> impl Iterator<Item = Option<&Metering>> {
        let all = || self.form.all().map(Form::metering);
        all().enumerate().filter(move |&(place, it)| !all().take(place).any(|other| other == it)).map(|(_, it)| it)
    }

    /// The bounds of the period that has this time. A period ends by the calendar that holds at its start.
    pub fn period_around(&self, ms: u64) -> (u64, u64) {
        let mut from_ms = 0;
        loop {
            let Rule::Periods(calendar) = &self.form.at(Moment::dated(from_ms)).rule else { return (ms, ms + 1) };
            let (start_ms, end_ms) = calendar.around(ms.min(self.form.next_step(from_ms) - 1));
            if ms < end_ms {
                return (start_ms.max(from_ms), end_ms);
            }
            from_ms = end_ms;
        }
    }
}
