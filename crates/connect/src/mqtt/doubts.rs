//! Which readings may have come before without leaving their values in their sources: under another `[[in]]`, or while
//! the graph could not take them. A source cannot tell the repeat of such a one from a correction, so it must be told.
//! The cluster keeps this as the writer's note.

use crate::catalog::Catalog;
use crate::route::Route;
use crate::row::Row;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use wavefront_graph::Merge;
use xxhash_rust::xxh3::xxh3_64;

/// Any source takes a reading that is dated this far ahead.
const LEAD_MS: u64 = 60_000;
/// A date further ahead is taken for a broken clock's, which must not cast doubt on all readings until then.
const LEAD_MS_MAX: u64 = 7 * 24 * 3_600_000;
/// As many as fit a note.
const REFUSED_MAX: usize = 3000;

#[derive(Default, Serialize, Deserialize)]
pub struct Doubts {
    /// For each `[[in]]` in turn, its hash and the time before which readings may have met another.
    routes: Vec<(u64, u64)>,
    /// By the hashes of a source's name and of the type that it had, if any, the time before which it has refused readings.
    refused: BTreeMap<(u32, u32), u64>,
    /// The same for all sources that have no room there.
    any_before_ms: u64,
    /// All readings that came long before their time lie before this.
    early_before_ms: u64,
    #[serde(skip)]
    pub is_unsaved: bool,
}

impl Doubts {
    /// Of a connector that has never had a message.
    pub fn none(routes: &[Route]) -> Self {
        Self { routes: routes.iter().map(|route| (route.hash(), 0)).collect(), is_unsaved: true, ..Self::default() }
    }

    pub fn carried_to(self, routes: &[Route], now_ms: u64) -> Self {
        let changed_ms = self.early_before_ms.max(now_ms + LEAD_MS);
        let carry = |hash| self.routes.iter().copied().find(|known| known.0 == hash).unwrap_or((hash, changed_ms));
        let routes: Vec<_> = routes.iter().map(Route::hash).map(carry).collect();
        Self { is_unsaved: routes != self.routes, routes, ..self }
    }

    pub fn cover(&self, row: &Row, catalog: &Catalog) -> bool {
        let Some(at_ms) = row.date.and_then(|date| date.at_ms) else { return false };
        let by_another_type = || {
            let (source, value_type) = definition(row, catalog);
            let mut refusals = self.refused.range((source, 0)..=(source, u32::MAX));
            refusals.any(|(&(_, refuser), &before_ms)| refuser != value_type && at_ms < before_ms)
        };
        at_ms < self.routes[row.route].1.max(self.any_before_ms) || !self.refused.is_empty() && by_another_type()
    }

    pub fn note(&mut self, row: &Row, is_refused: bool, catalog: &Catalog, now_ms: u64) {
        let Some(at_ms) = row.date.and_then(|date| date.at_ms).filter(|&ms| ms < now_ms + LEAD_MS_MAX) else { return };
        let mut raise = |before_ms: &mut u64| {
            self.is_unsaved |= *before_ms <= at_ms;
            *before_ms = (at_ms + 1).max(*before_ms);
        };
        if at_ms >= now_ms + LEAD_MS {
            raise(&mut self.early_before_ms);
        }
        if is_refused {
            raise(self.refused.entry(definition(row, catalog)).or_default());
        }
        if self.refused.len() > REFUSED_MAX {
            let mut times: Vec<_> = self.refused.values().copied().collect();
            self.any_before_ms = self.any_before_ms.max(*times.select_nth_unstable(REFUSED_MAX / 8).1);
            self.refused.retain(|_, before_ms| *before_ms > self.any_before_ms);
        }
    }
}

fn definition(row: &Row, catalog: &Catalog) -> (u32, u32) {
    let source = catalog.find(&row.source).ok().filter(|source| source.merge != Some(Merge::Sum));
    let value_type = source.map_or("", |source| &source.value_type);
    [row.source.as_str(), value_type].map(|text| xxh3_64(text.as_bytes()) as u32).into()
}
