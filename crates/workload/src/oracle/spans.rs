//! `window` and `peak`: the updates whose time is recent enough.

use super::Signals;
use super::signals::{amounts, has_increments};
use std::collections::{BTreeMap, VecDeque};
use wavefront_graph::{Amount, Change, Graph, SignalId, WaveTime};

#[derive(Default)]
pub struct Window {
    waves: VecDeque<(u64, i128)>,
    readings: BTreeMap<u64, i128>,
    total: i128,
    /// After the last reading that has left, so that a longer window takes no revision of one that it does not have.
    from_ms: u64,
    /// The time by the clocks at which that one was due to leave.
    due_ms: u64,
    /// The greatest `from_ms` that was ever lowered, and the corrected dates before it that are still in the window.
    lowered_ms: u64,
    doubts: Vec<u64>,
}

impl Window {
    /// `sum` is that of all updates, the `dated` ones included. Gives `None` while a correction is in doubt.
    pub fn step(
        &mut self,
        ms: u64,
        time: WaveTime,
        sum: i128,
        dated: impl Iterator<Item = (u64, i128)>,
        corrected: impl Iterator<Item = u64>,
    ) -> Option<i128> {
        let (mut undated, now_ms, dated_start_ms) = (sum, time.time_ms, (time.clock_ms() + 1).saturating_sub(ms));
        for (at_ms, amount) in dated {
            if time.clock_ms() < self.due_ms {
                self.lowered_ms = self.lowered_ms.max(self.from_ms);
                self.from_ms = self.from_ms.min(dated_start_ms);
                self.due_ms = (self.from_ms + ms).saturating_sub(1);
            }
            undated -= amount;
            if at_ms >= self.from_ms {
                *self.readings.entry(at_ms).or_default() += amount;
                self.total += amount;
            }
        }
        self.doubts.extend(corrected.filter(|at_ms| (self.from_ms..self.lowered_ms).contains(at_ms)));
        self.doubts.retain(|&at_ms| at_ms >= dated_start_ms);
        self.doubts.iter().max().into_iter().for_each(|&at_ms| _ = self.readings.entry(at_ms).or_default());
        self.waves.extend((undated != 0).then_some((now_ms, undated)));
        self.total += undated;
        let start_ms = (now_ms + 1).saturating_sub(ms);
        let expired = self.waves.iter().take_while(|(time_ms, _)| *time_ms < start_ms).count();
        self.total -= self.waves.drain(..expired).map(|(_, sum)| sum).sum::<i128>();
        while let Some(oldest) = self.readings.first_entry().filter(|oldest| *oldest.key() < dated_start_ms) {
            (self.from_ms, self.due_ms) = (oldest.key() + 1, oldest.key() + ms);
            self.total -= oldest.remove();
        }
        self.doubts.is_empty().then_some(self.total)
    }
}

/// How many updates there are of each value, time, input and key. An input takes back only its own.
type Updates = BTreeMap<(i64, u64, String, u64), u64>;

#[derive(Default)]
pub struct Peak {
    /// Those that go by wave time, and those that go by the clocks.
    updates: [Updates; 2],
    /// By date, input and key: how many of those are only further parts of a rise.
    spare_parts: BTreeMap<(u64, String, u64), i64>,
    /// The clocks in the wave before, and the earliest date that had not expired by them.
    before_ms: (u64, u64),
}

impl Peak {
    pub fn step(&mut self, ms: u64, graph: &Graph, peak: SignalId, signals: &Signals) -> Option<i128> {
        let now_ms = [signals.time.time_ms, signals.time.clock_ms()];
        let (clock_ms, from_ms) =
            std::mem::replace(&mut self.before_ms, (now_ms[1], (now_ms[1] + 1).saturating_sub(ms)));
        if now_ms[1] < clock_ms {
            // What has expired stays so, also if it lay beneath the highest.
            self.updates[1].retain(|&(_, at_ms, ..), _| at_ms >= from_ms);
            self.spare_parts.retain(|&(at_ms, ..), _| at_ms >= from_ms);
        }
        for (id, (change, more)) in
            graph.inputs(peak).iter().flat_map(|&id| signals.spare_parts(id).map(move |it| (id, it)))
        {
            let place = (change.at_ms.unwrap_or(now_ms[1]), graph.name(id).into(), change.meter());
            let count = self.spare_parts.entry(place).or_default();
            *count = (*count + more).max(0);
        }
        let listed = graph.inputs(peak).iter().flat_map(|&id| signals.changes_of(graph, id).map(move |it| (id, it)));
        let amends = signals.amends_of(peak).iter().map(|amend| {
            let new = amend.change.new.clone().filter(|_| !amend.is_undoing());
            (graph.find(&amend.input).expect("it is in the graph"), Change { new, ..amend.change.clone() })
        });
        for (id, change) in listed.chain(amends) {
            let (key, time) = (change.meter(), usize::from(change.at_ms.is_some() || has_increments(graph, id)));
            for Amount { at_ms, value, is_taken_back, .. } in amounts(change) {
                let update = (value, at_ms.unwrap_or(now_ms[time]), graph.name(id).into(), key);
                let count = self.updates[time].entry(update).or_default();
                *count = if is_taken_back { count.saturating_sub(1) } else { *count + 1 };
            }
        }
        let highest = |(updates, now_ms): (&mut Updates, u64)| {
            let from_ms = (now_ms + 1).saturating_sub(ms);
            while let Some(top) = updates.last_entry().filter(|top| *top.get() == 0 || top.key().1 < from_ms) {
                top.remove();
            }
            updates.keys().next_back().map(|&(value, ..)| value)
        };
        let highest = self.updates.iter_mut().zip(now_ms).filter_map(highest).max();
        let has_wide_rise =
            self.spare_parts.iter().any(|(&(at_ms, ..), &count)| count > 0 && at_ms >= self.before_ms.1);
        if has_wide_rise { Some(i128::MAX) } else { highest.map(i128::from) }
    }
}
