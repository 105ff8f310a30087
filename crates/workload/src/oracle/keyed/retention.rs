//! Which readings are too old to count, in a graph with keys.

use crate::oracle::rules::Facts;
use crate::oracle::rules::time::Moment;
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::limits::DUE_LEAD_MS;
use wavefront_graph::{Cause, Engine, Graph, RuleSet, SignalId, Update};

const DAY_MS: u64 = 86_400_000;
const MAPPING_AHEAD_MS: u64 = 366 * DAY_MS;

/// How far in advance a source takes readings, and how many it remembers. One that is kept for some days counts none.
pub fn limits_of(graph: &Graph, source: SignalId) -> (u64, usize) {
    let ahead_ms = graph.options(source).ahead_ms.max(if graph.is_mapping(source) { MAPPING_AHEAD_MS } else { 0 });
    (ahead_ms.max(DUE_LEAD_MS), graph.retain_ms(source).map_or(graph.remember(source) as usize, |_| usize::MAX))
}

#[derive(Default)]
pub struct Retention {
    /// The greatest that the clocks have shown.
    latest_ms: u64,
    /// The sources that have had readings while they were no price or mapping.
    expiring: BTreeSet<String>,
    /// By source and key, the earliest time that an update has had.
    firsts_ms: BTreeMap<(String, u64), u64>,
}

impl Retention {
    /// Whatever is younger is kept.
    pub fn horizon_ms(&self, graph: &Graph, id: SignalId) -> u64 {
        graph.retain_ms(id).map_or(0, |retain_ms| self.latest_ms.saturating_sub(retain_ms))
    }

    /// An old reading of a meter must be set aside, and a young one of any source must not, nor a price or a mapping of a
    /// key without old readings. The witness tells of the rest: other old prices and mappings, and what is young only since the clocks have gone back.
    pub fn admit(
        &mut self,
        graph: &Graph,
        (witness, facts): (&Engine, &Facts),
        now: Moment,
        updates: Vec<Update>,
    ) -> (Vec<Update>, Option<String>) {
        self.latest_ms = self.latest_ms.max(now.date_ms);
        let (mut listed, mut fault) = (BTreeMap::new(), None);
        let mut counts = |update: &Update| {
            let (source, key) = (update.source, update.key);
            let first_ms = self.firsts_ms.entry((graph.name(source).into(), key)).or_insert(u64::MAX);
            *first_ms = update.at_ms.unwrap_or(now.time_ms).min(*first_ms);
            let Some((at_ms, retain_ms)) = update.at_ms.zip(graph.retain_ms(source)) else { return true };
            let listed: &mut Vec<_> = listed.entry(source).or_insert_with(|| {
                let lists = witness.set_aside_by_parts(source).chain(witness.set_aside(source));
                let new = lists.flat_map(|list| list.readings.iter().rev().take_while(|it| it.wave == now.wave));
                new.filter(|it| it.cause == Cause::Forgotten).collect()
            });
            let place =
                listed.iter().position(|it| (it.key, it.at_ms, &it.value) == (key, at_ms, &update.written_value()));
            let is_listed = place.map(|place| listed.swap_remove(place)).is_some();
            let (is_old, is_price) = (at_ms < self.horizon_ms(graph, source), graph.is_price_source(source));
            // An interval that overlaps an old one cannot be ranked. One that no longer counts is no excuse.
            let horizon_ms = self.horizon_ms(graph, source);
            let meets_old = || {
                let entries =
                    facts.written[source.index()].meters.get(&key).into_iter().flat_map(|it| it.entries.items());
                let mut intervals = entries.filter(|it| it.counts && it.value.is_some() && it.length_ms > 0);
                update.until_ms.is_some() && intervals.any(|it| it.at.time_ms < horizon_ms && at_ms < it.end_ms())
            };
            if is_listed && !is_old && !meets_old() {
                let name = graph.name(source);
                fault.get_or_insert(format!("a young reading was set aside; key {key} of {name:?} at {at_ms}"));
            }
            let has_old = |&meter: &SignalId| {
                let first_ms = self.firsts_ms.get(&(graph.name(meter).into(), key));
                first_ms.is_some_and(|&first_ms| first_ms < self.horizon_ms(graph, source))
            };
            let meters = graph.all_meters_of_price(source);
            // Its own readings may have expired before it became one.
            let has_lost_own = || self.expiring.contains(graph.name(source));
            if is_listed && meters.is_some_and(|meters| !meters.iter().any(has_old)) && !has_lost_own() {
                let name = graph.name(source);
                fault.get_or_insert(format!("key {key} has no old amounts, but {name:?} at {at_ms} was set aside"));
            }
            self.expiring.extend((!is_price).then(|| graph.name(source).into()));
            let is_over = update.until_ms.unwrap_or(at_ms + 1) + retain_ms <= now.date_ms;
            !(is_listed || (is_over && !is_price && graph.space(source).is_some()))
        };
        // A mapping's value holds until the next, whatever end it has.
        let has_ends = |source| !graph.is_mapping(source) || graph.rule_set() < RuleSet::Five;
        let as_read = |it: Update| Update { until_ms: it.until_ms.filter(|_| has_ends(it.source)), ..it };
        let admitted =
            updates.into_iter().flat_map(Update::singles).map(as_read).filter(|update| counts(update)).collect();
        (admitted, fault)
    }
}
