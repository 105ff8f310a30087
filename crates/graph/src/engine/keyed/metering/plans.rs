//! The usual prices of a keyed bill: one plain price, or that which each key's newest mapping names.

use super::Mapping;
use super::costs::subtract;
use super::mapping::Standing;
use crate::engine::keyed::{KeyedWave, PlacedKey, Run, Shape};
use crate::engine::metering::prices::{IRREGULAR, Price, Schedule, Version};
use crate::{RuleSet, SignalId};
use std::ops::Range;
use std::sync::Arc;

/// Plans with higher numbers are looked up key by key.
const PLANS_MAX: usize = 4096;
/// A plan's column begins anew with a run that starts beyond this.
const COLUMN_LEN_MAX: usize = 1 << 16;

pub(super) struct Plans {
    /// `None` for a plain price, which is plan 0. It comes with its mapping, and the time from which it is the price.
    lookup: Option<(SignalId, Mapping, u64)>,
    all: Vec<Option<Plan>>,
}

/// A plain price, with what the open wave has last asked of it. Most keys ask the same.
pub(super) struct Plan {
    schedule: Arc<Schedule>,
    wave: u64,
    moved: Option<Arc<[Range<u64>]>>,
    /// The start, the step and the shape of the column's times, and whether it has the steps of price.
    asked: Option<(u64, u64, Shape, bool)>,
    column: Vec<i64>,
    is_regular: bool,
    /// The start of the last run that has had its former prices, and whether that takes a later price.
    start_ms: Option<u64>,
    pub borrows: bool,
}

impl Plan {
    fn new(schedule: Arc<Schedule>) -> Self {
        let (moved, asked, column, start_ms) = Default::default();
        Self { schedule, wave: 0, moved, asked, column, is_regular: false, start_ms, borrows: false }
    }

    fn forget(&mut self) {
        (self.moved, self.asked, self.start_ms) = (None, None, None);
    }

    /// The times for which the open wave may have changed it.
    pub fn moved(&mut self, wave: KeyedWave) -> Arc<[Range<u64>]> {
        self.moved.get_or_insert_with(|| Price::new(wave.facts, &self.schedule).moved()).clone()
    }

    /// The price of each step before the open wave, or with `is_change` by how much that wave changes it.
    /// `None` unless each is one int.
    #[inline]
    pub fn column(&mut self, wave: KeyedWave, run: Run, is_change: bool) -> Option<&[i64]> {
        let first = self.place(run, is_change).filter(|first| first + run.ints.len() <= self.column.len());
        let first = first.unwrap_or_else(|| self.extend(wave, run, is_change));
        let column = &self.column[first..][..run.ints.len()];
        (self.is_regular || !column.contains(&IRREGULAR)).then_some(())?;
        if !is_change && self.start_ms.replace(run.start_ms) != Some(run.start_ms) {
            let borrows = || Price::new(wave.facts, &self.schedule).borrows(run.start_ms);
            self.borrows = wave.graph().rule_set() >= RuleSet::Five && borrows();
        }
        Some(column)
    }

    /// That of the run's first step, if it is in the column or right after it.
    #[inline]
    fn place(&self, run: Run, is_change: bool) -> Option<usize> {
        let (start_ms, ..) = self.asked.filter(|it| (it.1, it.2, it.3) == (run.step_ms, run.shape, is_change))?;
        let after_ms @ 1.. = run.start_ms.checked_sub(start_ms)? else { return Some(0) };
        let place = after_ms / run.step_ms;
        (place * run.step_ms == after_ms && place <= self.column.len() as u64).then_some(place as usize)
    }

    /// Gives the column the run's steps, and tells the place of the first.
    #[inline(never)]
    fn extend(&mut self, wave: KeyedWave, run: Run, is_change: bool) -> usize {
        let first = self.place(run, is_change).filter(|&first| first < COLUMN_LEN_MAX).unwrap_or_else(|| {
            self.column.clear();
            (self.asked, self.is_regular) = (Some((run.start_ms, run.step_ms, run.shape, is_change)), true);
            0
        });
        let (price, known) = (Price::new(wave.facts, &self.schedule), self.column.len());
        let run = run.steps(known - first..run.ints.len());
        price.extend_with(run, if is_change { Version::Present } else { Version::Former }, &mut self.column);
        if is_change {
            let mut former = Vec::new();
            price.extend_with(run, Version::Former, &mut former);
            subtract(&mut self.column[known..], &former);
        }
        self.is_regular &= !self.column[known..].contains(&IRREGULAR);
        first
    }
}

impl Plans {
    pub fn of(wave: KeyedWave, price: &Arc<Schedule>) -> Self {
        let lookup = price.last_lookup().map(|(lookup, from_ms)| (lookup, Mapping::of(wave, lookup), from_ms));
        Self { lookup, all: vec![(!price.is_keyed).then(|| Plan::new(price.clone()))] }
    }

    /// Parts that have other bars share nothing.
    pub fn forget(&mut self) {
        self.all.iter_mut().flatten().for_each(Plan::forget);
    }

    pub fn mapping(&self) -> Option<&Mapping> {
        self.lookup.as_ref().map(|(_, mapping, _)| mapping)
    }

    /// The key's from this time on, before the open wave and after it. `None` if its price must be worked out for it.
    #[inline]
    pub fn of_key(
        &mut self,
        wave: KeyedWave,
        mapping: Option<&Standing>,
        key: PlacedKey,
        start_ms: u64,
    ) -> Option<&mut Plan> {
        let plan = match self.lookup {
            Some((lookup, _, from_ms)) => {
                let to = usize::try_from(mapping?.of(key, start_ms)?)
                    .ok()
                    .filter(|&to| to < PLANS_MAX && from_ms <= start_ms)?;
                self.all.resize_with(self.all.len().max(to + 1), || None);
                self.all[to].get_or_insert_with(|| Plan::new(wave.facts.prices().plan(wave.graph(), lookup, to as u64)))
            }
            None => self.all[0].as_mut()?,
        };
        if std::mem::replace(&mut plan.wave, wave.facts.arrival().wave) != plan.wave {
            plan.forget();
        }
        (!plan.schedule.is_keyed).then_some(plan)
    }
}
