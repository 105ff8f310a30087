//! The dated values that an edit has overwritten, kept in the log of changes for its revert.
//!
//! What had one value for all times is left out, since the edit's undo tells that.

use super::UNLISTED;
use super::chronicle::{Measure, PricePart, Seat};
use super::steps::Succession;
use crate::{Graph, SignalId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Overwritten {
    /// Ids change with each edit, so those here are places in this list.
    names: Vec<String>,
    signals: BTreeMap<String, Overwrites>,
}

/// The parts of one signal's chronicle.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Overwrites {
    pub seats: BTreeMap<String, Overwrite<Vec<Seat>>>,
    pub measure: Option<Overwrite<Measure>>,
    pub prices: Option<Overwrite<Vec<SignalId>>>,
    pub definition: Option<Overwrite<PricePart>>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Overwrite<T> {
    pub before: Succession<T>,
    /// The wave of an undated edit is not known yet, so this has it from the edit before.
    after: Succession<T>,
}

impl<T: Clone + PartialEq> Overwrite<T> {
    /// `restore` gets what holds at some time now, after the edit and before it.
    pub fn undone<U: Clone + PartialEq>(&self, own: &Succession<T>, restore: impl Fn([&T; 3]) -> U) -> Succession<U> {
        let pairs = self.after.zip(&self.before, |after, before| (after.clone(), before.clone()));
        own.zip(&pairs, |own, (after, before)| restore([own, after, before]))
    }

    fn of(before: &Option<Succession<T>>, later: &Option<Succession<T>>, from_ms: u64) -> Option<Self> {
        Some(Self::new(before.as_ref().filter(|it| it.varies())?, later.as_ref()?, from_ms))
    }

    fn new(before: &Succession<T>, later: &Succession<T>, from_ms: u64) -> Self {
        Self { before: before.clone(), after: before.spliced([from_ms; 2], later) }
    }

    fn map(self, mut convert: impl FnMut(&T) -> T) -> Self {
        Self { before: self.before.map(&mut convert), after: self.after.map(convert) }
    }

    fn is_in_order(&self) -> bool {
        self.before.is_in_order() && self.after.is_in_order()
    }
}

impl Overwritten {
    pub(super) fn of(&self, signal: &str) -> Option<&Overwrites> {
        self.signals.get(signal)
    }

    pub(super) fn name(&self, part: SignalId) -> Option<&str> {
        self.names.get(part.index()).map(String::as_str)
    }

    /// For one that was decoded.
    pub(in crate::model::graph) fn is_in_order(&self) -> bool {
        self.signals.values().all(|Overwrites { seats, measure, prices, definition }| {
            seats.values().all(Overwrite::is_in_order)
                && measure.iter().all(Overwrite::is_in_order)
                && prices.iter().all(Overwrite::is_in_order)
                && definition.iter().all(Overwrite::is_in_order)
        })
    }
}

impl fmt::Debug for Overwritten {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_set().entries(self.signals.keys()).finish()
    }
}

impl Graph {
    /// By the latest edit, which has made this graph of the `old` one.
    pub(in crate::model::graph) fn overwritten(&self, old: &Graph) -> Overwritten {
        let (annals, mut numbers, mut signals) = (&self.dates.annals, BTreeMap::new(), BTreeMap::new());
        let mut numbered = |parts: &[SignalId]| {
            let mut number = |part| {
                let next = SignalId(numbers.len() as u32);
                *numbers.entry(self.part_name(part)).or_insert(next)
            };
            Vec::from_iter(parts.iter().map(|&part| if part == UNLISTED { part } else { number(part) }))
        };
        for (&id, amendment) in &annals.amendments {
            let Some(before) = annals.chronicles.get(&id) else { continue };
            let earliest_ms = old.settlement().map_or(0, |it| it.clock_ms.min(it.time_ms));
            let from_ms = amendment.date(annals.from_ms).unwrap_or(earliest_ms);
            // The seats of a former input do not tell those of an input that it replaces.
            let returns = |steps: &Succession<Vec<Seat>>| steps.varies() && steps.latest().is_empty();
            let has_former = amendment.seats.iter().any(|it| before.seats.get(&it.input).is_some_and(returns));
            let seats = amendment.seats.iter().filter_map(|it| {
                let own =
                    before.seats.get(&it.input).filter(|own| own.varies() || (has_former && it.seats.is_empty()))?;
                Some((self.name(it.input).to_owned(), Overwrite::new(own, &it.later(), from_ms)))
            });
            // A source's earlier values have been converted to its new type.
            let is_converted =
                self.is_source(id) && self.predecessor(id, old).is_none_or(|was| self.converts(id, old, was));
            let definition =
                Overwrite::of(&before.definition, &amendment.definition, from_ms).filter(|_| !is_converted);
            let overwrites = Overwrites {
                seats: seats.collect(),
                measure: Overwrite::of(&before.measure, &amendment.measure, from_ms),
                prices: Overwrite::of(&before.prices, &amendment.prices, from_ms).map(|it| it.map(|it| numbered(it))),
                definition: definition.map(|it| it.map(|part| part.with_inputs(&mut numbered))),
            };
            signals.extend((overwrites != Overwrites::default()).then(|| (self.name(id).to_owned(), overwrites)));
        }
        let by_number = BTreeMap::from_iter(numbers.into_iter().map(|(name, number)| (number, name.to_owned())));
        Overwritten { names: by_number.into_values().collect(), signals }
    }
}
