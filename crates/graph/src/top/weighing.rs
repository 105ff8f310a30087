//! How much memory an edit adds, so that one which cannot fit is refused before it is saved.
//!
//! The figures are below what was measured, since no edit that fits may be refused. See `journal/read-budget.md`.

use crate::engine::keyed::metering::Grain;
use crate::engine::keyed::{KeyMap, SourcePart};
use crate::engine::metering::QUARTER_HOUR_MS;
use crate::storage::chunk::scoped;
use crate::{Graph, RuleSet, SignalId, SignalState, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Of an amount that a group stores, in the wave that brings it.
const AMOUNT_BYTES: u64 = 600;
/// Of a group's sum of a quarter hour, in one cell's report and in the group.
const REPORTED_BYTES: u64 = 80;
const SUM_BYTES: u64 = 200;
/// Of one key of a reactor.
const KEY_BYTES: u64 = 48;
/// New keyed reactors are weighed only if they expect more keys than this together.
const FEW_KEYS_MAX: u64 = 500_000;

/// What a keyed source holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heft {
    keys: u64,
    /// From the edit's date on, and the longest time that those of one key span.
    readings: u64,
    length_ms: u64,
}

impl Heft {
    /// Of two parts together.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        let Self { keys, readings, length_ms } = other;
        Self { keys: self.keys + keys, readings: self.readings + readings, length_ms: self.length_ms.max(length_ms) }
    }
}

/// What a reactor comes to hold by the latest edit.
#[derive(Clone, Copy)]
enum Burden {
    EachAmount,
    QuarterHours,
    Keys,
}

impl Graph {
    /// Of a part of a keyed source, as its owner has saved it.
    #[doc(hidden)]
    pub fn heft(state: &SignalState, from_ms: u64) -> Heft {
        let read = || {
            let (values, source): (KeyMap<Value>, SourcePart) = postcard::from_bytes(&state.state).ok()?;
            let each = source.series().spreads_since(from_ms).map(|[readings, length_ms]| Heft {
                keys: 0,
                readings,
                length_ms,
            });
            Some(each.into_iter().fold(Heft { keys: values.len() as u64, ..Heft::default() }, Heft::and))
        };
        scoped(&state.chunks, read).0.unwrap_or_default()
    }

    /// The sources of the `old` graph whose [`Heft`] it takes to [weigh](Self::weigh) the latest edit.
    #[doc(hidden)]
    pub fn weighed(&self, old: &Graph) -> BTreeSet<SignalId> {
        let sources = self.burdens(old).into_iter().flat_map(|(id, burden)| self.weighed_sources(id, burden));
        sources.filter_map(|source| self.predecessor(source, old)).collect()
    }

    /// The reactors that the latest edit makes much larger, each with the bytes that one copy takes and with what to do
    /// about that. `partial_cells` tells in how many cells a group's keys lie.
    #[doc(hidden)]
    pub fn weigh(
        &self,
        old: &Graph,
        heft: impl Fn(SignalId) -> Heft,
        partial_cells: impl Fn(SignalId) -> u64,
    ) -> Vec<(SignalId, u64, &'static str)> {
        let weigh = |(id, burden)| {
            let sources = self.weighed_sources(id, burden).into_iter().filter_map(|it| self.predecessor(it, old));
            let hefts = Vec::from_iter(sources.map(&heft));
            let keys = hefts.iter().map(|it| it.keys).max().unwrap_or(0);
            let Heft { readings, length_ms, .. } = hefts.into_iter().fold(Heft::default(), Heft::and);
            match burden {
                Burden::EachAmount => (
                    id,
                    readings.saturating_mul(AMOUNT_BYTES),
                    "would store every amount of its keys: weigh or bill the keys before they are grouped, or give a later date",
                ),
                Burden::QuarterHours => {
                    let groups = self.space(id).map_or(1, |space| space.expected.min(keys));
                    let sums = groups.saturating_mul(length_ms / QUARTER_HOUR_MS + 1);
                    let reported = sums.saturating_mul(partial_cells(id)).min(readings);
                    let bytes = reported * REPORTED_BYTES + sums.min(readings) * SUM_BYTES;
                    (id, bytes, "would store each quarter hour of each group: give a later date")
                }
                Burden::Keys => (id, keys * KEY_BYTES, "would have a value for each key: add fewer keyed reactors"),
            }
        };
        self.burdens(old).into_iter().map(weigh).collect()
    }

    fn burdens(&self, old: &Graph) -> Vec<(SignalId, Burden)> {
        // Version 6 has no way to ask the cells.
        if old.rule_set() < RuleSet::Seven {
            return Vec::new();
        }
        let is_restated = |&id: &SignalId| self.edited_from_ms().is_some() && !self.restated(id).is_empty();
        let groups = self.parted_ids().filter(|&id| self.gathers(id) && self.is_total(id)).filter(is_restated);
        let of_group = |id| match Grain::of_readers(self, id).0 {
            grain if grain.is_each => Some((id, Burden::EachAmount)),
            grain => grain.has_fine_lines.then_some((id, Burden::QuarterHours)),
        };
        // Those that take the place of removed ones add nothing.
        let more = self.by_key().count().saturating_sub(old.by_key().count());
        let added = Vec::from_iter(self.by_key().filter(|&id| self.predecessor(id, old).is_none()).take(more));
        let expected =
            added.iter().filter_map(|&id| self.space(id)).fold(0, |keys, it| it.expected.saturating_add(keys));
        let added = added.into_iter().take_while(|_| expected > FEW_KEYS_MAX).map(|id| (id, Burden::Keys));
        groups.filter_map(of_group).chain(added).collect()
    }

    /// The keyed reactors that have the keys of their inputs.
    fn by_key(&self) -> impl Iterator<Item = SignalId> {
        self.parted_ids().filter(|&id| !self.is_source(id) && !self.gathers(id))
    }

    /// The keyed sources that give a reactor its keys, or its amounts.
    fn weighed_sources(&self, reactor: SignalId, burden: Burden) -> BTreeSet<SignalId> {
        let (mut unvisited, mut seen) = (vec![reactor], BTreeSet::new());
        while let Some(id) = unvisited.pop() {
            let inputs = match burden {
                Burden::Keys => self.inputs(id).iter().copied().filter(|&it| self.per(it) == self.per(id)).collect(),
                Burden::EachAmount | Burden::QuarterHours => Vec::from_iter(self.meters(id)),
            };
            let new = inputs.into_iter().filter(|&input| self.space(input).is_some() && seen.insert(input));
            unvisited.extend(new.filter(|&input| !self.is_source(input)));
        }
        seen.into_iter().filter(|&id| self.is_source(id)).collect()
    }
}
