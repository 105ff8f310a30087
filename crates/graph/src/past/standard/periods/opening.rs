//! How periods of an earlier release come to the present rules: by difference.
//!
//! Each keeps its amount. Its *opening balance* is that less what the present rules make of the facts. A period whose
//! facts are all kept drops its balance when it next changes, or at an edit that is dated before it, and so becomes right.

use super::{OldGrowth, OldSoFar};
use crate::engine::metering::periods::{Booked, Calendar, Periods, RecentPeriods, book};
use crate::engine::plain::Facts;
use crate::types::piece::{Phase, Piece};
use crate::{ExactSum, Number, Result, RuleSet, SetAside, Wave};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Opening<N: Number> {
    pub(super) growth: OldGrowth<N>,
    /// Amounts that are yet to be booked, each with a time in its period.
    pub(super) carried: Vec<(u64, N::Sum)>,
    /// By their ends, those of the periods that may drop theirs.
    pub(super) balances: BTreeMap<u64, Booked<N::Sum>>,
    /// The periods before this time were forgotten, so their amounts are set aside.
    pub(super) first_ms: u64,
    pub aside: SetAside,
}

impl<N: Number> Opening<N> {
    pub fn of_so_far(version: u32, state: &[u8]) -> Option<Result<(Self, RecentPeriods<N>)>> {
        Some(crate::past::standard::read(version, state)?.map(|old: OldSoFar<N>| {
            let OldSoFar { growth, amount, end_ms, mut others, zone_updates, .. } = old;
            others.insert(end_ms, amount);
            let carried = others.into_iter().filter_map(|(end_ms, amount)| Some((end_ms.checked_sub(1)?, amount)));
            let periods = RecentPeriods { zone_updates, ..RecentPeriods::default() };
            (Self { growth, carried: carried.collect(), ..Self::default() }, periods)
        }))
    }

    pub fn last_good(&self) -> Option<N> {
        self.growth.last_good
    }

    /// A level's first step after an error at the upgrade may be that from another input.
    pub fn doubt(&mut self, step: &[Piece]) {
        if std::mem::take(&mut self.growth.may_be_rewired) {
            let mut sum = N::Sum::default();
            step.iter().for_each(|piece| piece.add_to::<N>(&mut sum));
            self.growth.doubted = step.first().filter(|_| sum != N::Sum::default()).map(|it| (it.from_ms, sum));
        }
    }

    /// Fails for a period that an earlier upgrade left in doubt.
    pub fn amount_of(&self, period: Range<u64>, amount: &N::Sum) -> Result<N> {
        self.growth.amount_of(period, amount)
    }

    /// Lists the parts of these pieces that have no period. Tells from when the others lie.
    pub fn set_aside<P>(&mut self, pieces: &[Piece], wave: &Wave<P>) -> u64 {
        let mut by_date = BTreeMap::<_, N::Sum>::new();
        for part in pieces.iter().filter_map(|piece| piece.clip(0..self.first_ms)) {
            part.add_to::<N>(by_date.entry(part.from_ms).or_default());
        }
        for (at_ms, sum) in by_date.into_iter().filter(|(_, sum)| *sum != N::Sum::default()) {
            wave.set_aside(&mut self.aside, 0, at_ms, sum.get().unwrap_or_default());
        }
        self.first_ms
    }

    /// Call it when a wave's pieces are booked.
    pub fn follow(
        &mut self,
        pieces: &[Piece],
        facts: Facts,
        is_level: bool,
        periods: &mut impl Periods<N>,
        calendar: &Calendar,
    ) -> Result<()> {
        let deferred = std::mem::take(&mut self.growth.deferred);
        self.carried
            .extend((!is_level && deferred != N::Sum::default()).then(|| (facts.arrival().clock_ms(), deferred)));
        std::mem::take(&mut self.carried)
            .iter()
            .try_for_each(|(at_ms, sum)| add(periods, calendar, *at_ms, sum, false))?;
        let Some(upgrade) = facts.graph().upgrade().filter(|_| !is_level) else { return Ok(()) };
        if facts.graph().rule_set() >= RuleSet::Five && facts.graph().lineage.upgraded_to.is_none() {
            // Rule set four took the undated amounts that nobody had kept for balances.
            self.balances.clear();
        }
        let (graph, mut dropped) = (facts.graph(), Vec::new());
        let unproven_ms = graph.unproven_until_ms(facts.reactor());
        if facts.arrival().wave == upgrade.wave {
            let traced_ms = graph.untraced_meters_ms().filter(|_| unproven_ms == 0);
            self.learn(pieces, self.first_ms, traced_ms.unwrap_or(0), periods, calendar)?;
            self.keep_surplus(&facts.misplaced(), whole_from(pieces, self.first_ms)..unproven_ms, periods, calendar)?;
        } else if let Some(from_ms) = graph.mends_from_ms().filter(|_| facts.is_edit_wave()) {
            let told_ms = graph.described_from_ms(facts.reactor()).unwrap_or(from_ms.max(unproven_ms));
            let told_ms = told_ms.max(graph.untraced_before_ms(facts.reactor()));
            self.learn(pieces, self.first_ms.max(told_ms), 0, periods, calendar)?;
            dropped.extend(self.balances.extract_if(.., |_, it| it.start_ms >= from_ms).map(|(_, balance)| balance));
        }
        if !self.balances.is_empty() {
            let changed = by_period(pieces.iter(), periods, calendar)?
                .into_iter()
                .filter(|(_, it)| it.amount != N::Sum::default() && it.start_ms >= unproven_ms);
            dropped.extend(changed.filter_map(|(end_ms, _)| self.balances.remove(&end_ms)));
        }
        dropped.iter().try_for_each(|balance| add(periods, calendar, balance.start_ms, &balance.amount, true))
    }

    /// Compares the periods with the amounts that the input has restated from `from_ms` on. Before `traced_ms` it may
    /// have had other meters than the graph knows of, so what a period has from then is better than that.
    fn learn(
        &mut self,
        pieces: &[Piece],
        from_ms: u64,
        traced_ms: u64,
        periods: &impl Periods<N>,
        calendar: &Calendar,
    ) -> Result<()> {
        let whole_ms = whole_from(pieces, from_ms);
        let restated = pieces.iter().filter(|piece| piece.phase == Phase::Restated && piece.to_ms > whole_ms);
        let (mut right, mut balances) = (by_period(restated, periods, calendar)?, periods.amounts());
        balances.retain(|end_ms, old| {
            old.amount.remove_sum(&right.remove(end_ms).unwrap_or_default().amount);
            old.start_ms >= traced_ms
        });
        for (end_ms, Booked { start_ms, amount }) in right {
            balances.entry(end_ms).or_insert(Booked { start_ms, ..Booked::default() }).amount.remove_sum(&amount);
        }
        self.balances.retain(|_, balance| balance.start_ms < whole_ms);
        self.balances
            .extend(balances.into_iter().filter(|(_, it)| it.start_ms >= whole_ms && it.amount != N::Sum::default()));
        Ok(())
    }

    /// The balances of the periods that began in these times may have amounts of which no fact is left. So only what was
    /// misplaced is to be dropped, unless a period lacks amounts because it may have begun before its reactor did.
    fn keep_surplus(
        &mut self,
        misplaced: &[Piece],
        starts: Range<u64>,
        periods: &impl Periods<N>,
        calendar: &Calendar,
    ) -> Result<()> {
        let (mut kept, old) = (by_period(misplaced.iter(), periods, calendar)?, periods.amounts());
        let first_end_ms = old.iter().find(|(_, it)| it.amount != N::Sum::default()).map_or(u64::MAX, |it| *it.0);
        let size = |sum: &N::Sum| sum.get().map_or(f64::MAX, |it| it.to_float().abs());
        let amount_in = |all: &BTreeMap<_, Booked<_>>, end_ms| all.get(&end_ms).cloned().unwrap_or_default().amount;
        for (end_ms, balance) in self.balances.extract_if(.., |_, it| starts.contains(&it.start_ms)) {
            // The period's amount, and what the earlier rules made of the kept facts.
            let (had, mut explained) = (amount_in(&old, end_ms), amount_in(&kept, end_ms));
            explained.add_sum(&had);
            explained.remove_sum(&balance.amount);
            if end_ms <= first_end_ms && size(&had) < size(&explained) {
                kept.insert(end_ms, balance);
            }
        }
        kept.retain(|_, it| starts.contains(&it.start_ms) && it.amount != N::Sum::default());
        self.balances.append(&mut kept);
        Ok(())
    }
}

/// From when all amounts have been restated.
fn whole_from(pieces: &[Piece], from_ms: u64) -> u64 {
    pieces.iter().filter(|it| it.is_unknown()).map(|it| it.to_ms).fold(from_ms, u64::max)
}

fn by_period<'a, N: Number>(
    mut pieces: impl Iterator<Item = &'a Piece>,
    periods: &impl Periods<N>,
    calendar: &Calendar,
) -> Result<BTreeMap<u64, Booked<N::Sum>>> {
    let mut booked = BTreeMap::new();
    pieces.try_for_each(|piece| book::<N>(piece, &mut booked, |time_ms| periods.around(time_ms, calendar)))?;
    Ok(booked)
}

fn add<N: Number>(
    periods: &mut impl Periods<N>,
    calendar: &Calendar,
    at_ms: u64,
    sum: &N::Sum,
    is_taken_back: bool,
) -> Result<()> {
    let mut pieces = Vec::new();
    Piece::of_sum::<N>(&Piece::point(at_ms, 0), sum, |it| pieces.push(if is_taken_back { it.undone() } else { it }));
    pieces.iter().try_for_each(|piece| periods.add(piece, calendar))
}
