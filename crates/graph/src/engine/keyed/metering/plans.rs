//! The usual prices of a keyed bill: one plain price, or that which each key's newest mapping names.

use super::Mapping;
use super::costs::subtract;
use super::mapping::StandingMapping;
use crate::engine::keyed::{KeyedWave, PlacedKey, Run, Shape};
use crate::engine::metering::prices::{IRREGULAR, Price, Schedule, Version, is_on_a_grid};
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
    /// It counts the waves, and the changes of bars within them.
    wave: u64,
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
    /// The last time of which it was asked whether that takes a later price, and the answer.
    start_ms: Option<u64>,
    borrows: bool,
    /// A run at times of its own may have the prices of its quarter hours. Version 5 prices each of its pieces.
    goes_by_quarters: Option<bool>,
}

impl Plan {
    fn new(schedule: Arc<Schedule>) -> Self {
        let (moved, asked, column, start_ms) = Default::default();
        Self {
            schedule,
            wave: 0,
            moved,
            asked,
            column,
            is_regular: false,
            start_ms,
            borrows: false,
            goes_by_quarters: None,
        }
    }

    fn forget(&mut self) {
        (self.moved, self.asked, self.start_ms, self.goes_by_quarters) = Default::default();
    }

    /// The times for which the open wave may have changed it.
    pub fn moved(&mut self, wave: KeyedWave) -> Arc<[Range<u64>]> {
        self.moved.get_or_insert_with(|| Price::new(wave.facts, &self.schedule).moved()).clone()
    }

    /// The price of each step before the open wave, or with `is_change` by how much that wave changes it.
    /// `None` unless each is one int.
    #[inline(always)]
    pub fn column(&mut self, wave: &KeyedWave, run: Run, is_change: bool) -> Option<&[i64]> {
        let first = match self.place(run, is_change) {
            Some(first) if first + run.ints.len() <= self.column.len() => first,
            _ => self.extend(wave, run, is_change),
        };
        let column = &self.column[first..][..run.ints.len()];
        (self.is_regular || !column.contains(&IRREGULAR)).then_some(column)
    }

    /// The run, or else one that costs the same and may have a column.
    #[inline(always)]
    pub fn fit<'a>(&mut self, wave: &KeyedWave, run: Run<'a>, room: &'a mut Vec<i64>) -> Option<Run<'a>> {
        if is_on_a_grid(run) {
            return Some(run);
        }
        let holds = || {
            wave.graph().rule_set() >= RuleSet::Six && Price::new(wave.facts, &self.schedule).holds_between_changes()
        };
        self.goes_by_quarters.get_or_insert_with(holds).then(|| run.by_quarters(room))?
    }

    /// Whether an amount of this time takes a later price.
    #[inline(always)]
    pub fn borrows(&mut self, wave: &KeyedWave, time_ms: u64) -> bool {
        if self.start_ms.replace(time_ms) != Some(time_ms) {
            let borrows = || Price::new(wave.facts, &self.schedule).borrows(time_ms);
            self.borrows = wave.graph().rule_set() >= RuleSet::Five && borrows();
        }
        self.borrows
    }

    /// That of the run's first step, if it is in the column or right after it.
    #[inline(always)]
    fn place(&self, run: Run, is_change: bool) -> Option<usize> {
        let (start_ms, ..) = self.asked.filter(|it| (it.1, it.2, it.3) == (run.step_ms, run.shape, is_change))?;
        let after_ms @ 1.. = run.start_ms.checked_sub(start_ms)? else { return Some(0) };
        let place = after_ms / run.step_ms;
        (place * run.step_ms == after_ms && place <= self.column.len() as u64).then_some(place as usize)
    }

    /// Gives the column the run's steps, and tells the place of the first.
    #[inline(never)]
    fn extend(&mut self, wave: &KeyedWave, run: Run, is_change: bool) -> usize {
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
        Self { lookup, all: vec![(!price.is_keyed).then(|| Plan::new(price.clone()))], wave: 1 }
    }

    /// Waves share nothing, and neither do parts that have other bars.
    pub fn forget(&mut self) {
        self.wave += 1;
    }

    pub fn mapping(&self) -> Option<&Mapping> {
        self.lookup.as_ref().map(|(_, mapping, _)| mapping)
    }

    /// The key's from this time on, before the open wave and after it. `None` if its price must be worked out for it.
    #[inline(always)]
    pub fn of_key(
        &mut self,
        wave: &KeyedWave,
        mapping: Option<&StandingMapping>,
        key: PlacedKey,
        start_ms: u64,
    ) -> Option<&mut Plan> {
        let to = match self.lookup {
            Some((.., from_ms)) => usize::try_from(mapping?.of(key, start_ms)?).ok().filter(|_| from_ms <= start_ms)?,
            None => 0,
        };
        if self.all.get(to).is_none_or(|plan| plan.as_ref().is_none_or(|plan| plan.wave != self.wave)) {
            self.prepare(wave, to)?;
        }
        self.all[to].as_mut()
    }

    /// For its first key of a wave.
    #[inline(never)]
    fn prepare(&mut self, wave: &KeyedWave, to: usize) -> Option<()> {
        if let Some((lookup, ..)) = self.lookup {
            (to < PLANS_MAX).then_some(())?;
            self.all.resize_with(self.all.len().max(to + 1), || None);
            self.all[to].get_or_insert_with(|| Plan::new(wave.facts.prices().plan(wave.graph(), lookup, to as u64)));
        }
        let plan = self.all[to].as_mut().filter(|plan| !plan.schedule.is_keyed)?;
        plan.forget();
        plan.wave = self.wave;
        Some(())
    }
}
