//! A correction is for the reactors that counted its reading, as often as each did.

use super::signals::has_increments;
use super::{Oracle, standard_kind};
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::limits::DUE_LEAD_MS;
use wavefront_graph::{Amend, Amending, Change, Graph, Merge, SignalId, Value, WaveTime};

/// By input and reactor.
pub type Counts = BTreeMap<(SignalId, SignalId), Count>;

pub struct Count {
    /// By meter and date, the times of each reading or increment since the list first changed.
    since: BTreeMap<(u64, u64), u32>,
    /// For the others, the latest date that could count under each earlier list, and its times. A `register` revises
    /// increments that it never passed on, if it took their meter over.
    earlier: Vec<(u64, u32)>,
    /// When by the clocks each of those lists ended, and its times.
    ends: Vec<(u64, u32)>,
    times_before: u32,
    times: u32,
}

impl Count {
    /// `None` if the list has not changed since.
    fn times_then(&self, at_ms: u64) -> Option<u32> {
        self.ends.iter().find(|(end_ms, _)| at_ms < *end_ms).map(|&(_, times)| times)
    }

    fn times_at(&self, place: (u64, u64)) -> u32 {
        let by_date = || self.earlier.iter().find(|(last_ms, _)| place.1 <= *last_ms).map(|(_, times)| times);
        *self.since.get(&place).or_else(by_date).unwrap_or(&self.times)
    }
}

/// How many times a reactor that adds up its list has each input there whose updates can be corrected.
fn listed(graph: &Graph, reactor: SignalId) -> BTreeMap<SignalId, u32> {
    let adds_up = ["", "total", "total_by_key", "window", "peak", "bill", "register", "energy"];
    let list = adds_up.contains(&standard_kind(graph, reactor)).then(|| graph.summed_inputs(reactor));
    let can_be_corrected =
        |&id: &SignalId| if graph.is_source(id) { graph.merge(id) != Merge::Sum } else { has_increments(graph, id) };
    let mut times = BTreeMap::new();
    list.into_iter().flatten().filter(can_be_corrected).for_each(|input| *times.entry(input).or_default() += 1);
    times
}

impl Oracle {
    /// Follows each pair of signals that both go on, from the change in which the one's list has the other more or less
    /// often. Gives the reactors that then follow other inputs than before.
    pub(super) fn carry_counts(&mut self, old: &Graph, counts: Counts) -> BTreeSet<SignalId> {
        let graph = &*self.graph;
        let heirs = BTreeMap::from_iter(graph.ids().filter_map(|id| Some((graph.predecessor(id, old)?, id))));
        let mut changed = BTreeSet::new();
        for ((input, reactor), count) in counts {
            match (heirs.get(&input), heirs.get(&reactor)) {
                (Some(&input), Some(&reactor)) if graph.could_sum(reactor, input) => {
                    self.counts.insert((input, reactor), Count { times: 0, ..count });
                }
                (_, reactor) => changed.extend(reactor),
            }
        }
        for reactor in graph.ids().skip(graph.source_count()) {
            let before = graph.predecessor(reactor, old).into_iter().flat_map(|was| listed(old, was));
            let before = BTreeMap::from_iter(before.filter_map(|(input, times)| Some((*heirs.get(&input)?, times))));
            let now = listed(graph, reactor);
            for &input in before.keys().chain(now.keys()).filter(|&&input| graph.predecessor(input, old).is_some()) {
                let [times_before, times] = [&before, &now].map(|list| list.get(&input).copied().unwrap_or(0));
                if let Some(count) = self.counts.get_mut(&(input, reactor)) {
                    count.times = times;
                } else if times != times_before && graph.could_sum(reactor, input) {
                    let count = Count { since: BTreeMap::new(), earlier: vec![], ends: vec![], times_before, times };
                    self.counts.insert((input, reactor), count);
                }
            }
        }
        // A register that has come to depend on its former reader can no longer correct it.
        for (input, reactor) in Vec::from_iter(self.counts.keys().copied().filter(|(input, reactor)| input > reactor)) {
            self.counts.remove(&(input, reactor));
            changed.insert(reactor);
        }
        changed
    }

    /// Tells each `register` and `energy` whose inputs are new which ones it follows.
    fn name_counts(&mut self) {
        let is_told = |reactor| self.signals.stirred.contains(&reactor) && has_increments(&self.graph, reactor);
        for (input, reactor) in Vec::from_iter(self.counts.keys().copied().filter(|&(_, reactor)| is_told(reactor))) {
            self.signals.amends.entry(reactor).or_default().push(Amend::naming(self.graph.name(input)));
        }
    }

    /// The places of a new `register`'s or `energy`'s sources that another of those has lost.
    pub(super) fn taken_over(&self, id: SignalId) -> Vec<(usize, SignalId)> {
        let graph = &*self.graph;
        let was_lost = |input| {
            let mut readers = self.counts.range((input, SignalId(0))..=(input, SignalId(u32::MAX)));
            readers.any(|(&(_, reader), count)| count.times == 0 && has_increments(graph, reader))
        };
        let inputs = graph.inputs(id).iter().copied().enumerate().take_while(|_| has_increments(graph, id));
        inputs.filter(|&(_, input)| graph.is_source(input) && was_lost(input)).collect()
    }

    pub(super) fn begin_counts(&mut self, time: WaveTime) {
        self.name_counts();
        for count in self.counts.values_mut().filter(|count| count.times_before != count.times) {
            let times = std::mem::replace(&mut count.times_before, count.times);
            count.earlier.push((time.time_ms.max(time.clock_ms()) + DUE_LEAD_MS, times));
            count.ends.push((time.clock_ms(), times));
        }
    }

    pub(super) fn amend(&mut self, input: SignalId) {
        let (clock_ms, is_source) = (self.signals.time.clock_ms(), self.graph.is_source(input));
        let place = |change: &Change<Value>| (change.meter(), change.at_ms.unwrap_or(clock_ms));
        let readers = (input, SignalId(0))..=(input, SignalId(u32::MAX));
        // An increment is for the readers of its time, if one of those is still there and has lost the input.
        let is_handed = |at_ms: &u64| {
            self.counts.range(readers.clone()).any(|(_, it)| it.times_then(*at_ms).is_some_and(|then| then > it.times))
        };
        let dates = self.signals.changes[input.index()].iter().filter_map(|change| change.at_ms.filter(|_| !is_source));
        let handed = BTreeSet::from_iter(dates.filter(is_handed));
        for (&(_, reactor), count) in self.counts.range_mut(readers) {
            let changes = self.signals.changes[input.index()].iter().filter(|it| it.origin.is_none());
            let name = || self.graph.name(input).into();
            if is_source && has_increments(&self.graph, reactor) {
                for change in changes.filter(|_| count.times == 0).cloned() {
                    let amend = Amend { input: name(), change, sort: Amending::Relays };
                    self.signals.amends.entry(reactor).or_default().push(amend);
                    super::mark(&mut self.signals.news, &[reactor]);
                }
                continue;
            }
            let changes = changes.filter(|it| !is_source || it.at_ms.is_some());
            // A source's readings stand alone, but a register's increments are worked out together.
            for together in Vec::from_iter(changes).chunk_by(|_, _| !is_source) {
                let revised = together.iter().filter(|it| it.old.is_some()).map(|it| place(it));
                let revised = revised.map(|at| (at, count.times_at(at)));
                let revised = Vec::from_iter(revised);
                for &change in together {
                    let at = place(change);
                    let own = || revised.iter().filter(|(other, _)| other.0 == at.0);
                    let times = |found: Option<&(_, u32)>| found.map(|&(_, times)| times);
                    let earlier = count.times_then(at.1);
                    let then = times(own().find(|(other, _)| *other == at))
                        .or(earlier.filter(|_| change.at_ms.is_some() && handed.contains(&at.1)))
                        .or(times(own().filter(|(other, _)| other.1 > at.1).min()))
                        .or(earlier.and(times(own().max())))
                        .unwrap_or(count.times);
                    count.since.insert(at, then);
                    let undone = Change { old: change.new.clone(), new: change.old.clone(), ..change.clone() };
                    let added = (0..then.saturating_sub(count.times)).map(|nth| (change, Amending::Adds(nth)));
                    let undone = (0..count.times.saturating_sub(then)).map(|nth| (&undone, Amending::Undoes(nth)));
                    for (change, sort) in added.chain(undone) {
                        let amend = Amend { input: name(), change: change.clone(), sort };
                        self.signals.amends.entry(reactor).or_default().push(amend);
                        super::mark(&mut self.signals.news, &[reactor]);
                    }
                }
            }
        }
    }
}
