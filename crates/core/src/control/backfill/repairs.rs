//! Deals the repairs that are due to the members, a stretch to each. No byte of them passes through the leader.

use super::coverage::{Coverage, CoverageRoll, Due};
use super::stretch::stretch_bytes;
use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::health::Verdict;
use crate::protocol::cuts::{Runs, hold};
use crate::protocol::message::{LeaderMessage, Message};
use crate::protocol::repair::{RepairOrder, RepairOutcome};
use crate::types::roster::RosterVersion;
use crate::types::timeout::{BEHIND, OPERATION_US, PROMISE, RETRY};
use crate::types::{Micros, NodeId, Wave};
use std::collections::BTreeMap;

/// One more stretch is under way for so many members, if its waves are not covered, and if they are.
const MEMBERS_PER_ERRAND: [usize; 2] = [4, 16];
/// A busy member may give up on a stretch that the next one finds.
const TRIES_MAX: u32 = 3;
const STRETCH_WAVES_FIRST: Wave = 64;
const STRETCH_WAVES_MAX: Wave = 4096;
const DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub struct Repairs {
    errands: Vec<RepairErrand>,
    /// Through the waves that are not covered, and through the others.
    passes: [RepairPass; 2],
    /// How many waves a member has lately got through in good time.
    stretch_waves: Option<Wave>,
    /// So many more stretches may be under way if their waves are not covered. It grows by one for each large stretch that
    /// ends in good time, and is 0 while live work is late.
    further_errands: usize,
    turn: usize,
    members_up: usize,
    /// Earlier waves wait, since a change of the roster waits for these.
    pub first_wanted: Wave,
    /// While it waits for anything, so do the waves that are covered.
    pub is_change_waiting: bool,
    /// A wave that a reader could not get. It is looked for, since no member may know that it lacks it.
    pub unreadable: Option<Wave>,
}

#[derive(Clone)]
struct RepairErrand {
    /// With the waves that are left.
    order: RepairOrder,
    cutter: Option<BusyCutter>,
    failures: u32,
}

#[derive(Clone, Copy)]
struct BusyCutter {
    id: NodeId,
    since_us: Micros,
    told_us: Micros,
}

/// Goes once through what is due, and then rests until the takers have told what they got.
#[derive(Default)]
struct RepairPass {
    /// It has dealt with the waves before this one.
    cursor: Wave,
    resume_us: Micros,
    /// What its longest stretch took. A taker may gather for a second, and the more a repeat costs, the longer it is put off.
    longest_us: Micros,
    /// What was due first as it began, and for how many passes before that was the same.
    head: Option<Due>,
    repeats: u32,
    /// Whether it has met waves that were not found though all answered, and how many passes in a row did before.
    has_failed: bool,
    has_timed_out: bool,
    failures: u32,
}

impl Repairs {
    /// Whether all have answered, pass after pass, and had too little of some wave.
    pub fn is_in_vain(&self) -> bool {
        self.passes[0].failures >= 2
    }

    pub fn is_idle(&self) -> bool {
        self.errands.is_empty()
    }

    pub fn review(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        roster: RosterVersion,
        judged: (&CoverageRoll, &Coverage),
    ) {
        // Sinks may be waiting to learn whether the member that is back has what the others lack.
        if std::mem::replace(&mut self.members_up, peers.up().count()) < self.members_up {
            for pass in &mut self.passes {
                (pass.repeats, pass.failures) = (0, 0);
                pass.resume_us = pass.resume_us.min(cx.mono_us() + RETRY.base_us);
            }
        }
        if cx.bus.net.slack.is_loaded() || judged.1.due.is_empty() {
            self.further_errands = 0;
        }
        for errand in &mut self.errands {
            let is_lost = |it: &mut BusyCutter| !peers.is_up(it.id) || cx.since(it.since_us) > OPERATION_US / 2;
            errand.failures += u32::from(errand.cutter.take_if(is_lost).is_some());
        }
        self.errands.retain(|it| it.failures < TRIES_MAX && it.order.last >= judged.0.first);
        while self.deal(cx, peers, roster, judged) {}
        // The order or its answer may have been lost, or the member may have restarted.
        for RepairErrand { order, cutter, .. } in &mut self.errands {
            if let Some(cutter) = cutter.as_mut().filter(|it| it.told_us == 0 || cx.is_past(it.told_us, BEHIND)) {
                cutter.told_us = cx.mono_us();
                cx.send(cutter.id, Message::FromLeader(roster.0, LeaderMessage::Repair(order.clone().into())));
            }
        }
    }

    /// Returns whether it has given out a stretch.
    fn deal(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        roster: RosterVersion,
        judged: (&CoverageRoll, &Coverage),
    ) -> bool {
        let busy = self.errands.iter().filter(|it| it.cutter.is_some()).count();
        for (is_urgent, members) in [true, false].into_iter().zip(MEMBERS_PER_ERRAND) {
            let is_waiting = |it: &RepairErrand| it.cutter.is_none() && it.order.is_urgent == is_urgent;
            // The leader is left out.
            let further = self.further_errands.min(self.members_up.saturating_sub(self.members_up / members + 2));
            if busy <= self.members_up / members + if is_urgent { further } else { 0 }
                && let Some(place) =
                    self.errands.iter().position(is_waiting).or_else(|| self.begin(cx, is_urgent, judged))
                && let Some(id) = self.choose(cx, peers, &self.errands[place].order)
            {
                let (errand, waves) = (&mut self.errands[place], self.stretch_waves.unwrap_or(STRETCH_WAVES_FIRST));
                let (mut rest, order) = (errand.clone(), &mut errand.order);
                (order.token, order.roster, order.last) = (cx.token(), roster, order.last.min(order.first + waves - 1));
                (errand.cutter, rest.order.first) =
                    (Some(BusyCutter { id, since_us: cx.mono_us(), told_us: 0 }), order.last + 1);
                self.errands.extend((rest.order.first <= rest.order.last).then_some(rest));
                self.turn += 1;
                return true;
            }
        }
        false
    }

    /// The members take turns. Takers have enough to receive, and the leader has least time of all. But a lone taker of whole
    /// copies fetches only the blobs that it lacks, and sends nothing on.
    fn choose(&self, cx: &Context, peers: &Peers, order: &RepairOrder) -> Option<NodeId> {
        let is_taker = |id| order.takers.range((id, 0)..=(id, u16::MAX)).next().is_some();
        let is_unable =
            |id| peers.verdict(id) > Verdict::Slow || peers.get(id).is_some_and(|it| it.generation.is_none());
        let helps_itself = order.is_urgent && order.k == 1 && order.takers.len() == 1;
        let rank = |id| (id == cx.me, is_unable(id), is_taker(id) != helps_itself, peers.verdict(id));
        let is_busy = |id| self.errands.iter().any(|it| it.cutter.is_some_and(|cutter| cutter.id == id));
        let has_failed = self.errands.iter().any(|it| it.failures > 0);
        let free = Vec::from_iter(peers.up().map(|(id, _)| id).filter(|&id| !is_busy(id)));
        let best = free.iter().map(|&id| rank(id)).min()?;
        let fit = Vec::from_iter(free.into_iter().filter(|&id| has_failed || rank(id) == best));
        Some(fit[self.turn % fit.len()])
    }

    /// Adds an errand for the next stretch of a pass, and gives its place.
    fn begin(&mut self, cx: &Context, is_urgent: bool, (roll, coverage): (&CoverageRoll, &Coverage)) -> Option<usize> {
        let pass = &mut self.passes[usize::from(!is_urgent)];
        let is_outranked = || self.is_change_waiting || coverage.due.iter().any(|due| due.is_urgent);
        if cx.mono_us() < pass.resume_us || (!is_urgent && is_outranked()) {
            return None;
        }
        let cursor = pass.cursor;
        let least = if is_urgent { cursor.max(self.first_wanted) } else { cursor };
        let mut ahead = coverage.due.iter().filter(|due| due.is_urgent == is_urgent && due.last >= least).peekable();
        let head = ahead.peek().copied();
        let doubt = self.unreadable.filter(|&wave| is_urgent && wave >= cursor.max(roll.first));
        let Some(first) = head.map(|due| due.first.max(least)).into_iter().chain(doubt).min() else {
            if cursor > 0 && self.errands.iter().all(|it| it.order.is_urgent != is_urgent) {
                pass.end(cx);
            }
            return None;
        };
        if cursor == 0 {
            pass.repeats = if pass.head.as_ref() == head { pass.repeats + 1 } else { 0 };
            pass.head = head.cloned();
        }
        let (k, end) = (head.and_then(|due| due.k), first + self.stretch_waves.unwrap_or(STRETCH_WAVES_FIRST) - 1);
        let (mut takers, mut last) = (BTreeMap::<_, Runs>::new(), first);
        for due in ahead.take_while(|due| due.k == k && due.first <= end) {
            last = due.last.min(end);
            for row in due.takers.ones().map(|at| &roll.rows[at]) {
                hold(takers.entry((row.id, row.slot)).or_default(), due.first.max(first), last);
            }
        }
        pass.cursor = last + 1;
        self.unreadable.take_if(|wave| (first..=last).contains(wave));
        let (token, roster, keeps_code, k, k_max) =
            (0, Default::default(), k.is_none(), k.unwrap_or(roll.k), roll.k_max);
        let order = RepairOrder { token, roster, first, last, keeps_code, k, k_max, takers, is_urgent };
        self.errands.push(RepairErrand { order, cutter: None, failures: 0 });
        Some(self.errands.len() - 1)
    }

    /// Gives a wave that no member has enough of, so that history cannot reach back past it.
    pub fn on_outcome(
        &mut self,
        cx: &mut Context,
        roster: RosterVersion,
        token: u64,
        outcome: RepairOutcome,
    ) -> Option<Wave> {
        let errand = self.errands.iter_mut().find(|it| it.order.token == token && it.cutter.is_some())?;
        let (cutter, order) = (errand.cutter.take()?, &mut errand.order);
        let (pass, mut lost) = (&mut self.passes[usize::from(!order.is_urgent)], None);
        pass.longest_us = pass.longest_us.max(cx.since(cutter.since_us));
        match outcome {
            RepairOutcome::Sent { waves, bytes } => {
                cx.debug(
                    "history_backfilled",
                    format!("{waves} waves from {} for {}", order.first, order.takers.len()),
                );
                if cutter.id != cx.me {
                    cx.debug("history_cut_by_member", String::new());
                }
                let known = self.stretch_waves.unwrap_or(STRETCH_WAVES_FIRST);
                let in_time = if cx.is_past(cutter.since_us, PROMISE) { waves / 2 } else { known.max(2 * waves) };
                let fitting = waves.saturating_mul(stretch_bytes(cx) as Wave) / bytes.max(1) as Wave;
                self.stretch_waves = Some(fitting.min(in_time).clamp(1, STRETCH_WAVES_MAX));
                if order.is_urgent && bytes >= stretch_bytes(cx) / 4 && !cx.is_past(cutter.since_us, PROMISE) {
                    self.further_errands = (self.further_errands + 1).min(self.members_up);
                }
                (order.first, errand.failures) = (order.first.saturating_add(waves.max(1)), 0);
            }
            RepairOutcome::Missing { wave, for_good, has_timed_out } => {
                cx.debug("history_missing", format!("wave {wave}"));
                if for_good && order.roster == roster {
                    (order.first, lost) = (wave + 1, Some(wave));
                } else {
                    errand.failures += 1;
                    pass.has_failed |= errand.failures == TRIES_MAX;
                    pass.has_timed_out |= has_timed_out;
                    if has_timed_out {
                        self.further_errands /= 2;
                        self.stretch_waves = Some((order.last - order.first) / 4 + 1);
                    }
                }
            }
        }
        self.errands.retain(|it| it.order.first <= it.order.last);
        lost
    }
}

impl RepairPass {
    fn end(&mut self, cx: &Context) {
        let failures = if self.has_failed && !self.has_timed_out { self.failures + 1 } else { 0 };
        let rest_us = (cx.allow(RETRY) << self.repeats.min(DOUBLINGS_MAX)).max(self.longest_us.min(PROMISE.base_us));
        let resume_us = cx.mono_us() + rest_us;
        *self = Self { resume_us, failures, repeats: self.repeats, head: self.head.take(), ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::super::coverage::CoverageRow;
    use super::*;

    /// How many of 150 members have a stretch in each round, if all end in time with so many bytes.
    fn cutters(bytes: usize, load_us: [Micros; 5]) -> [usize; 5] {
        let (mut cx, mut peers, mut repairs) = (Context::for_tests(), Peers::default(), Repairs::default());
        (0..150).for_each(|id| peers.insert(NodeId(id), 1, true, 0));
        let roll = CoverageRoll { rows: vec![CoverageRow::default()], first: 1, ..CoverageRoll::default() };
        let mut coverage = Coverage::default();
        coverage.due =
            vec![Due { first: 1, last: 1 << 30, k: None, is_urgent: true, takers: [0].into_iter().collect() }];
        load_us.map(|load_us| {
            cx.bus.net.slack.bear(load_us);
            repairs.review(&mut cx, &peers, RosterVersion::default(), (&roll, &coverage));
            let busy =
                Vec::from_iter(repairs.errands.iter().filter(|it| it.cutter.is_some()).map(|it| it.order.clone()));
            for RepairOrder { token, roster, first, last, .. } in &busy {
                repairs.on_outcome(&mut cx, *roster, *token, RepairOutcome::Sent { waves: last + 1 - first, bytes });
            }
            busy.len()
        })
    }

    #[test]
    fn a_large_repair_spreads_to_all_members_unless_live_work_is_late() {
        assert_eq!(cutters(2 << 20, [0; 5]), [38, 76, 149, 149, 149]);
        assert_eq!(cutters(1000, [0; 5]), [38; 5]);
        assert_eq!(cutters(2 << 20, [0, 0, 0, 1_000_000, 1_000_000]), [38, 76, 149, 38, 38]);
    }
}
