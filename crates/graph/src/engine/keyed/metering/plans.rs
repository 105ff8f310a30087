//! The usual prices of a keyed bill: one plain price, or that which each key's newest mapping names.

use super::Mapping;
use super::costs::subtract;
use super::mapping::Standing;
use crate::engine::keyed::{KeyedWave, Run, Shape};
use crate::engine::metering::prices::{IRREGULAR, Price, Schedule, Version};
use crate::{RuleSet, SignalId};
use std::ops::Range;
use std::sync::Arc;

/// Plans with higher numbers are looked up key by key.
const PLANS_MAX: usize = 4096;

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
    /// The start, the step, the length and the shape of a run, and whether the column has its steps of price.
    asked: Option<(u64, u64, usize, Shape, bool)>,
    column: Vec<i64>,
    is_regular: bool,
    /// Whether that run's start takes a later price.
    pub borrows: bool,
}

impl Plan {
    fn new(schedule: Arc<Schedule>) -> Self {
        Self { schedule, wave: 0, moved: None, asked: None, column: Vec::new(), is_regular: false, borrows: false }
    }

    /// The times for which the open wave may have changed it.
    pub fn moved(&mut self, wave: KeyedWave) -> Arc<[Range<u64>]> {
        self.moved.get_or_insert_with(|| Price::new(wave.facts, &self.schedule).moved()).clone()
    }

    /// The price of each step before the open wave, or with `is_change` by how much that wave changes it.
    /// `None` unless each is one int.
    #[inline]
    pub fn column(&mut self, wave: KeyedWave, run: Run, is_change: bool) -> Option<&[i64]> {
        let asked = Some((run.start_ms, run.step_ms, run.ints.len(), run.shape, is_change));
        if self.asked != asked {
            let price = Price::new(wave.facts, &self.schedule);
            price.column(run, Version::Former, &mut self.column);
            if is_change {
                let former = std::mem::take(&mut self.column);
                price.column(run, Version::Present, &mut self.column);
                subtract(&mut self.column, &former);
            }
            (self.asked, self.is_regular) = (asked, !self.column.contains(&IRREGULAR));
            self.borrows = wave.graph().rule_set() >= RuleSet::Five && price.borrows_until_ms(run.start_ms).is_some();
        }
        self.is_regular.then_some(&self.column)
    }
}

impl Plans {
    pub fn of(wave: KeyedWave, price: &Arc<Schedule>) -> Self {
        let lookup = price.last_lookup().map(|(lookup, from_ms)| (lookup, Mapping::of(wave, lookup), from_ms));
        Self { lookup, all: vec![(!price.is_keyed).then(|| Plan::new(price.clone()))] }
    }

    /// Parts that have other bars share nothing.
    pub fn forget(&mut self) {
        self.all.iter_mut().flatten().for_each(|plan| (plan.moved, plan.asked) = (None, None));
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
        key: u64,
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
            (plan.moved, plan.asked) = (None, None);
        }
        (!plan.schedule.is_keyed).then_some(plan)
    }
}
