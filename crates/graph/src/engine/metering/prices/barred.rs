//! What is known of a price that its reader has given up.

use super::formula::{PriceFormula, barred, has_bars};
use super::price::{Reruns, Way};
use super::{BarMark, Price, Stamp, UnitCost, Version, When};
use crate::engine::metering::pile::{Pile, quarter_hour_of};
use crate::types::piece::Piece;
use crate::types::reason::{Diagnosis, Reason};
use crate::{Error, Number, RuleSet, Value};
use itertools::Itertools;
use std::ops::Range;
use std::sync::Arc;

/// Stands in a quote for what the price of this name would give. It is no error, and takes no later price.
pub(super) fn barred_value(price: &str) -> Value {
    Value::Error(format!("\"{price}\"{}", Reason::Barred).into())
}

pub(super) fn is_barred(value: &Value) -> bool {
    Diagnosis::of(value).is(Reason::Barred)
}

fn unknown_since(at_ms: u64, cause: &str) -> Error {
    let time = jiff::Timestamp::from_millisecond(at_ms as i64).unwrap_or_default();
    Error::new(format!("unknown, since something dated {time} {cause} {}", Reason::NeedsFallback))
}

impl Price<'_> {
    /// Version 4 goes by what a barred price has shown.
    pub fn has_bars(&self) -> bool {
        has_bars() && self.facts.graph().rule_set() >= RuleSet::Five
    }

    /// Whether a price is quarantined, or runs again, from this wave on.
    pub fn has_new_mark(&self) -> bool {
        barred().is_some_and(|bars| bars.iter().any(|bar| bar.mark.stamp() == Some(self.arrival.into())))
    }

    /// When a part of the formula was quarantined, or ran again.
    pub(super) fn marks(&self, formula: &PriceFormula) -> Vec<Stamp> {
        if has_bars() {
            formula.marks(self.key.map(|(_, key)| key)).filter_map(BarMark::stamp).collect()
        } else {
            Vec::new()
        }
    }

    /// For amounts that were billed before the bar.
    pub(super) fn rerunning(mut self) -> Self {
        self.way.reruns = Reruns::Everywhere;
        self
    }

    /// As [`Self::moved`], without the barred times that change only if they are errors.
    pub fn own_moves(mut self) -> Arc<[Range<u64>]> {
        self.way.is_literal = true;
        self.moved()
    }

    /// Whether this wave may have changed what a billed part costs, whose price is barred.
    pub fn may_have_moved(mut self, part: &Piece, own_moves: &[Range<u64>]) -> bool {
        self.way = Way { reruns: Reruns::Everywhere, is_literal: true };
        let last = part.arrival.map_or(When::dated(part.to_ms - 1), When::undated);
        let may_borrow = || self.quote_or_bar(last, Version::Former).value.is_some_and(|it| it.is_error());
        own_moves.iter().any(|times| part.wired_in(times.clone()).is_some()) || may_borrow()
    }

    /// What a held amount costs in a bill with a `fallback_price`. A barred price must be replaced first, since its
    /// successor may yet give the right cost.
    pub fn estimates(self, piece: &Piece) -> Vec<(Piece, UnitCost)> {
        if !self.has_bars() {
            return vec![(piece.clone(), UnitCost::Forgotten)];
        }
        let mut strict = self;
        strict.way.reruns = Reruns::Nowhere;
        let is_replaced = || matches!(strict.cost(When::undated(self.arrival), Version::Present).0, UnitCost::Known(_));
        let estimate = |cost| match cost {
            // It undoes an amount whose former price nobody knows, which so keeps that.
            UnitCost::Known(_) => cost,
            UnitCost::Barred if !is_replaced() => cost,
            _ => UnitCost::Forgotten,
        };
        super::parts(piece, self, [Version::Present]).map(|(part, [cost])| (part, estimate(cost))).collect()
    }

    /// What stands for the barred price that an amount of this time would take.
    pub(super) fn bar_from(&self, when: When, version: Version) -> Option<Value> {
        let quote = |when| self.quote_or_bar(when, version);
        let next = |it: &super::Quote| Some(quote(when.moved_to(it.next.filter(|_| it.is_error())?)));
        std::iter::successors(Some(quote(when)), next).last()?.value.filter(is_barred)
    }

    /// The error of a keyed bill with amounts that wait. Behind a lookup, it does not show its price's own.
    #[cold]
    pub fn unpriced(mut self) -> Error {
        self.way.is_literal = true;
        let now = self.has_bars().then(|| self.quote(When::undated(self.arrival), Version::Present).value);
        let Some(Some(Value::Error(text))) = now else { return Error::unpriced() };
        Diagnosis(&text).quarantined_price().map_or_else(Error::unpriced, Error::unpriced_by)
    }

    /// The error of a bill that has needed forgotten amounts of this time, or keeps these amounts without a price.
    #[cold]
    pub fn unknown<N: Number>(&self, lost_ms: Option<u64>, priceless: &Pile<N>) -> Option<Error> {
        let (at_ms, first) = (lost_ms.or(priceless.first_ms())?, priceless.first());
        // Any other lump marks its bill as lost.
        if lost_ms.is_none() && first.is_none() && self.facts.graph().rule_set() >= RuleSet::Six {
            let cause = "or up to 15 minutes later has a price whose formula fails; mend that from then on, or";
            return Some(unknown_since(quarter_hour_of(at_ms).start, cause));
        }
        Some(self.forgotten(at_ms, first))
    }

    fn forgotten(&self, at_ms: u64, first: Option<Piece>) -> Error {
        let Some(bars) = barred().filter(|_| self.has_bars()) else { return Error::unknown(at_ms) };
        if let Some(first) = first {
            let when = first.arrival.map_or(When::dated(first.from_ms), When::undated);
            if let Some(Value::Error(price)) = self.bar_from(when, Version::Present) {
                return unknown_since(
                    first.from_ms,
                    &format!("needs the price {price}; give it another from that date, or replace it and"),
                );
            }
        }
        let names = bars.iter().map(|bar| bar.price.as_ref().unwrap_or(&bar.kind)).unique().join("\" or \"");
        unknown_since(at_ms, &format!("came after it had forgotten that time, or given up the price \"{names}\";"))
    }
}

impl BarMark {
    pub(super) fn stamp(self) -> Option<Stamp> {
        match self {
            Self::Stops(time_ms, wave) | Self::Resumes(time_ms, wave) => Some(Stamp { time_ms, wave }),
            Self::None | Self::Unconfirmed | Self::Final => None,
        }
    }
}
