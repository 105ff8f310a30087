//! Prices a plain bill's amounts anew by quarter hours, if its readers need no more than their sums.

use super::{Price, UnitCost, Version, parts};
use crate::ExactSum;
use crate::Number;
use crate::engine::metering::pile::quarter_hour_of;
use crate::types::piece::{Factor, Original, Piece, Scalar};
use std::collections::BTreeMap;

/// Each of its sums is what [`Account`](super::Account) would make of the amounts one by one.
pub(super) struct Quarterly<'a, N: Number> {
    price: Price<'a>,
    applies: bool,
    /// By their start. `None` for one that a price or an edit cuts.
    quarters: BTreeMap<u64, Option<Box<Quarter<N>>>>,
}

struct Quarter<N: Number> {
    /// The edited price and the present one.
    prices: [Factor; 2],
    growth: N::Sum,
}

impl<'a, N: Number> Quarterly<'a, N> {
    pub fn new(price: Price<'a>) -> Self {
        let (graph, id) = (price.facts.graph(), price.facts.reactor());
        // A user's kind may give a moment another price than the span around it.
        let has_authors =
            price.schedule.stretches().any(|(it, _)| it.formula.as_ref().is_some_and(|it| it.has_authors()));
        let applies = !has_authors && !price.facts.is_edit_wave() && !graph.wants_each_amount(id);
        Self { price, applies, quarters: BTreeMap::new() }
    }

    /// Tells whether it has taken the piece.
    pub fn take(&mut self, piece: &Piece) -> bool {
        let (times, Original::Even(amount)) = (quarter_hour_of(piece.from_ms), &piece.original) else { return false };
        let is_whole = piece.window() == (piece.at_ms..piece.until_ms) && piece.factor == Factor::ONE;
        if !self.applies || !is_whole || piece.arrival.is_some() || piece.to_ms > times.end {
            return false;
        }
        let new = || Quarter::of(self.price, Piece::span(times.start, times.end, 1));
        let Some(Quarter { prices: [old, new], growth }) =
            self.quarters.entry(times.start).or_insert_with(new).as_deref_mut()
        else {
            return false;
        };
        if old != new {
            growth.add_term(*amount, *old, !piece.is_taken_back);
            growth.add_term(*amount, *new, piece.is_taken_back);
        }
        true
    }

    /// Gives each quarter hour's growth.
    pub fn finish(self, mut each: impl FnMut(Piece)) {
        for (start_ms, quarter) in self.quarters {
            quarter.into_iter().for_each(|it| Piece::of_sum::<N>(&Piece::point(start_ms, 0), &it.growth, &mut each));
        }
    }
}

impl<N: Number> Quarter<N> {
    fn of(price: Price, all: Piece) -> Option<Box<Self>> {
        let cuts = price.facts.graph().cuts();
        let next_cut = cuts.get(cuts.partition_point(|&cut_ms| cut_ms <= all.from_ms));
        let (part, costs) = parts(&all, price, [Version::Edited, Version::Present]).next()?;
        let [UnitCost::Known(old), UnitCost::Known(new)] = costs else { return None };
        let factor =
            |price: Scalar| all.clone().times(if N::IS_EXACT { price } else { price.to_float().into() }).factor;
        let is_uncut = part == all && next_cut.is_none_or(|&cut_ms| cut_ms >= all.to_ms);
        is_uncut.then(|| Box::new(Self { prices: [old, new].map(factor), growth: N::Sum::default() }))
    }
}
