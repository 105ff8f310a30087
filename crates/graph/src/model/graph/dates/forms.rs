//! How a price is worked out, for each stretch of time.

use super::Dated;
use super::chronicle::PricePart;
use super::steps::{DatedSteps, Succession};
use crate::model::graph::Setup;
use crate::types::limits::FORMULA_SIGNALS_MAX;
use crate::types::zones::Atlas;
use crate::{Graph, Kinds, SignalId, Value};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq)]
pub enum PriceForm {
    /// Each term comes after its inputs, and the last is the price.
    Formula(Vec<Term>),
    /// The price's values in the waves are the facts.
    ByWaves,
    /// It needs a signal that has been removed. Some of its terms are [gone](Term::Gone).
    Forgotten(Vec<Term>),
}

/// From one wave until another, each with its time first. Wave 0 stands for the start of a millisecond.
pub type Spell = Range<(u64, u64)>;

/// When a price that is forgotten was an error. The amounts of those times have the next good price, and follow it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Errors {
    pub spells: Vec<Spell>,
    /// Whether it may have been one at other times too, as for some keys.
    pub may_be_more: bool,
    /// No value of it had more binary digits before the point. That tells whether a formula over it can have overflowed.
    pub bits: u8,
}

impl Errors {
    /// A number of this size is still far from overflowing.
    pub(crate) const SAFE_BITS: u8 = 62;
}

#[derive(Clone, Debug, PartialEq)]
pub enum Term {
    Source {
        id: SignalId,
        initial: Value,
        /// Its value before the first update.
        unwritten: Value,
    },
    Reactor {
        name: String,
        kind: String,
        kind_hash: u32,
        params: Arc<str>,
        /// Places in the formula.
        inputs: Vec<u32>,
    },
    /// For each key, one of the [prices](Dated::prices) of this reactor. The first of those is its mapping.
    Lookup(SignalId),
    /// A signal whose facts have been dropped.
    Gone(Errors),
}

/// Gathers a formula as of one time.
struct FormGathering<'a> {
    dated: Dated<'a>,
    at_ms: u64,
    /// When the first of the parts that it has met changes.
    until_ms: u64,
    terms: Vec<Term>,
    places: BTreeMap<SignalId, Option<u32>>,
    is_by_waves: bool,
}

impl PriceForm {
    /// A user's kind may turn out to look back at earlier waves.
    pub(crate) fn may_need_waves(&self, kinds: &Kinds) -> bool {
        let is_own = |term: &Term| matches!(term, Term::Reactor { kind, .. } if !kinds.is_standard(kind));
        *self == Self::ByWaves || matches!(self, Self::Formula(terms) if terms.iter().any(is_own))
    }

    pub(crate) fn terms(&self) -> &[Term] {
        if let Self::Formula(terms) | Self::Forgotten(terms) = self { terms } else { &[] }
    }

    pub fn sources(&self) -> impl Iterator<Item = SignalId> {
        self.terms().iter().filter_map(|term| if let Term::Source { id, .. } = term { Some(*id) } else { None })
    }

    pub fn lookups(&self) -> impl Iterator<Item = SignalId> {
        self.terms().iter().filter_map(|term| if let Term::Lookup(id) = term { Some(*id) } else { None })
    }
}

impl<'a> Dated<'a> {
    /// Each form with the time from which it holds.
    pub fn price_forms(self, price: SignalId) -> Vec<(u64, PriceForm)> {
        self.forms(price).into_vec()
    }

    pub(crate) fn forms(self, price: SignalId) -> DatedSteps<PriceForm> {
        let (mut forms, mut at_ms) = (Vec::new(), 0);
        while at_ms < u64::MAX {
            let ((terms, places, is_by_waves), until_ms) = (Default::default(), u64::MAX);
            let mut gathering = FormGathering { dated: self, at_ms, until_ms, terms, places, is_by_waves };
            let form = match gathering.add(price) {
                None if price.index() < self.graph.len() => PriceForm::ByWaves,
                None => PriceForm::Forgotten(vec![Term::Gone(self.errors(price))]),
                Some(_) if gathering.terms.iter().any(|it| matches!(it, Term::Gone(_))) => {
                    PriceForm::Forgotten(gathering.terms)
                }
                Some(_) => PriceForm::Formula(gathering.terms),
            };
            forms.push((std::mem::replace(&mut at_ms, gathering.until_ms), form));
        }
        DatedSteps::of(forms)
    }

    pub(super) fn errors(self, id: SignalId) -> Errors {
        let mut errors = self.chronicle(id).map(|chronicle| chronicle.errors.clone()).unwrap_or_default();
        if let Some((&(was, from_ms), settlement)) =
            self.graph.dates.annals.leaving.get(&id).zip(self.graph.settlement())
        {
            let spells = settlement.judgement.errors.iter().filter(|(of, _)| *of == was);
            // A namesake has the times after the edit.
            let until = if id.index() < self.graph.len() {
                (settlement.time_ms.max(settlement.date_ms()), 0)
            } else {
                (u64::MAX, 0)
            };
            let own = spells.map(|(_, spell)| spell.start.max((from_ms, 0))..spell.end.min(until));
            errors.spells.extend(own.filter(|spell| !spell.is_empty()));
            errors.bits = errors.bits.max(settlement.judgement.bits.get(&was).copied().unwrap_or(0));
        }
        errors
    }

    pub(super) fn parts(self, id: SignalId) -> Cow<'a, Succession<PricePart>> {
        let kept = self.chronicle(id).and_then(|chronicle| chronicle.definition.as_ref());
        kept.map_or_else(|| Cow::Owned(Succession::always(self.graph.present_part(id))), Cow::Borrowed)
    }
}

impl FormGathering<'_> {
    /// Gives the signal's place, unless it goes by the waves.
    fn add(&mut self, id: SignalId) -> Option<u32> {
        if let Some(&place) = self.places.get(&id) {
            return place;
        }
        self.is_by_waves |= self.places.len() == FORMULA_SIGNALS_MAX;
        if self.is_by_waves {
            return None;
        }
        self.places.insert(id, None);
        let parts = self.dated.parts(id);
        let (part, until_ms) = parts.by(self.dated.axis).at(self.at_ms);
        self.until_ms = self.until_ms.min(until_ms);
        self.is_by_waves |= *part == PricePart::Opaque;
        let term = match part.clone() {
            PricePart::Source { initial, unwritten } => Term::Source { id, initial, unwritten },
            PricePart::Reactor { kind, kind_hash, params, inputs } => {
                let inputs = Vec::from_iter(inputs.into_iter().map(|input| self.add(input)));
                let (name, inputs) = (self.dated.graph.part_name(id).into(), Option::from_iter(inputs)?);
                Term::Reactor { name, kind, kind_hash, params, inputs }
            }
            PricePart::Lookup => Term::Lookup(id),
            PricePart::Opaque => return None,
            PricePart::Gone => Term::Gone(self.dated.errors(id)),
        };
        let place = Some(self.terms.len() as u32);
        self.terms.push(term);
        self.places.insert(id, place);
        place
    }
}

impl Graph {
    /// Of a signal, or of a part of a price that has been removed.
    pub(crate) fn part_name(&self, id: SignalId) -> &str {
        id.index().checked_sub(self.len()).map_or_else(|| self.name(id), |place| &self.dates.annals.retired[place])
    }

    /// What it takes to run a [`Term::Reactor`]. `None` if the program no longer has that kind.
    pub(crate) fn reopen(&self, kind: &str, kind_hash: u32, params: &str) -> Option<Setup> {
        Setup::reopened(&self.kinds, &mut self.atlas(), kind, kind_hash, params).ok()
    }

    /// Reads [dated params](super::Wire::params), by the graph's rules for time zones.
    #[doc(hidden)]
    pub fn read_params<P: serde::de::DeserializeOwned>(&self, json: &str) -> crate::Result<P> {
        Ok(self.atlas().open(|| serde_json::from_str(json)).0?)
    }

    fn atlas(&self) -> Atlas {
        Atlas::pinned(
            self.kinds.zones(),
            self.dates.annals.zones.clone().into_iter().chain(self.zones.clone()).collect(),
        )
    }

    /// For version 4: the reader and all others that would run the same price of this kind for a time in the past, rising.
    #[doc(hidden)]
    pub fn fellow_readers(&self, reader: SignalId, kind: &str) -> Vec<SignalId> {
        if let Some(fellows) = self.fellow_readers_by_past_rules(reader, kind) {
            return fellows;
        }
        let of_the_kind = |price| self.own_parts_of(price).filter(|(_, own)| own == kind).map(|(name, _)| name);
        let prices = (!self.is_source(reader)).then(|| self.price_uses(reader)).into_iter().flatten();
        let faulty = BTreeSet::from_iter(prices.flat_map(|(price, _)| of_the_kind(price)));
        let shared = self.priced().filter(|&(price, _)| of_the_kind(price).any(|name| faulty.contains(&name)));
        BTreeSet::from_iter(shared.flat_map(|(_, readers)| readers).copied().chain([reader])).into_iter().collect()
    }
}
