//! A correction is for the reactors that counted its reading, as often as each did.

use super::Oracle;
use std::collections::BTreeMap;
use wavefront_graph::limits::DUE_LEAD_MS;
use wavefront_graph::{Amend, Change, Graph, SignalId, Tenure, Value, WaveTime};

/// By input and reactor.
pub type Counts = BTreeMap<(SignalId, SignalId), Count>;

pub struct Count {
    /// By meter and date, the times of each reading or increment since the list first changed.
    since: BTreeMap<(u64, u64), u32>,
    /// For the others, the latest date that could count under each earlier list, and its times. A `register` revises
    /// increments that it never passed on, if it took their meter over.
    earlier: Vec<(u64, u32)>,
    /// When by the clocks each of those lists ended, and its times if some reactor had then lost the input.
    handovers: Vec<(u64, Option<u32>)>,
    times_before: u32,
    times: u32,
}

impl Count {
    fn times_at(&self, place: (u64, u64)) -> u32 {
        let by_date = || self.earlier.iter().find(|(last_ms, _)| place.1 <= *last_ms).map(|(_, times)| times);
        *self.since.get(&place).or_else(by_date).unwrap_or(&self.times)
    }
}

impl Oracle {
    pub(super) fn carry_counts(&mut self, old: &Graph, mut counts: Counts) {
        for &Tenure { reactor, input, times_before } in self.graph.tenures() {
            let was = self.graph.predecessor(input, old).zip(self.graph.predecessor(reactor, old));
            let first = || Count {
                since: BTreeMap::new(),
                earlier: vec![],
                handovers: vec![],
                times_before,
                times: times_before,
            };
            let count = was.and_then(|was| counts.remove(&was)).unwrap_or_else(first);
            let times = self.graph.times_listed(reactor).get(&input).copied().unwrap_or(0);
            self.counts.insert((input, reactor), Count { times, ..count });
        }
    }

    pub(super) fn begin_counts(&mut self, time: WaveTime) {
        for (&(input, _), count) in self.counts.iter_mut().filter(|(_, count)| count.times_before != count.times) {
            let times = std::mem::replace(&mut count.times_before, count.times);
            count.earlier.push((time.time_ms.max(time.clock_ms()) + DUE_LEAD_MS, times));
            let is_handover = !self.graph.is_source(input) && self.graph.has_former_readers(input);
            count.handovers.push((time.clock_ms(), is_handover.then_some(times)));
        }
    }

    pub(super) fn amend(&mut self, input: SignalId) {
        let (clock_ms, is_source) = (self.signals.time.clock_ms(), self.graph.is_source(input));
        let place = |change: &Change<Value>| (change.meter(), change.at_ms.unwrap_or(clock_ms));
        for (&(_, reactor), count) in self.counts.range_mut((input, SignalId(0))..=(input, SignalId(u32::MAX))) {
            let changes = self.signals.changes[input.index()].iter().filter(|it| it.origin.is_none());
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
                    let handover = count.handovers.iter().find(|(end_ms, _)| at.1 < *end_ms);
                    let then = times(own().find(|(other, _)| *other == at))
                        .or(handover.and_then(|&(_, times)| times))
                        .or(times(own().filter(|(other, _)| other.1 > at.1).min()))
                        .or(handover.and(times(own().max())))
                        .unwrap_or(count.times);
                    count.since.insert(at, then);
                    let undone = Change { old: change.new.clone(), new: change.old.clone(), ..change.clone() };
                    for amend in (count.times..then).map(|_| change).chain((then..count.times).map(|_| &undone)) {
                        let (input, is_undoing) = (self.graph.name(input).into(), then < count.times);
                        let amend = Amend { input, change: amend.clone(), is_undoing };
                        self.signals.amends.entry(reactor).or_default().push(amend);
                        super::mark(&mut self.signals.news, &[reactor]);
                    }
                }
            }
        }
    }
}
