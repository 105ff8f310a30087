//! Clocks that are wrong, and what is promised of the time meanwhile.

use super::World;
use super::phases::Phase;
use crate::scenario::{Action, Fault, node_named};
use crate::time::{Micros, SECOND, unix_ms};
use wavefront_core::Now;

#[derive(Default)]
pub(super) struct Clock {
    mono_start: Micros,
    drift_ppm: i64,
    skew_ms: i64,
    pub jump_ms: i64,
    slew_ppm: i64,
    slews_since: Micros,
    /// What slewing had added by then to the steady clock, and to the wall clock.
    slewed_us: (i64, i64),
}

impl Clock {
    pub fn new(mono_start: Micros, drift_ppm: i64, skew_ms: i64) -> Self {
        Self { mono_start, drift_ppm, skew_ms, ..Self::default() }
    }

    pub fn read(&self, now: Micros) -> Now {
        let (drift, (steady_us, wall_us)) = (now as i64 * self.drift_ppm / SECOND as i64, self.slewed_by(now));
        Now {
            mono_us: (self.mono_start + now).saturating_add_signed(drift + steady_us),
            wall_ms: unix_ms(now).saturating_add_signed(self.skew_ms + self.jump_ms + wall_us / 1000),
        }
    }

    fn slewed_by(&self, now: Micros) -> (i64, i64) {
        let gain_us = (now - self.slews_since) as i64 * self.slew_ppm / SECOND as i64;
        (self.slewed_us.0 + gain_us, self.slewed_us.1 + gain_us)
    }

    pub fn slew(&mut self, now: Micros, ppm: i64) {
        if ppm != self.slew_ppm {
            let (steady_us, wall_us) = self.slewed_by(now);
            self.slewed_us = (steady_us, if ppm == 0 { 0 } else { wall_us });
            (self.slew_ppm, self.slews_since) = (ppm, now);
        }
    }

    fn is_wrong(&self) -> bool {
        self.jump_ms != 0 || self.slew_ppm != 0
    }

    /// The true time that passes while this clock advances by `span`, rounded up.
    pub fn true_span(&self, span: Micros) -> Micros {
        (span.min(3_600 * SECOND) * SECOND).div_ceil(SECOND.saturating_add_signed(self.drift_ppm + self.slew_ppm)) + 1
    }
}

/// Other faults wait until the cluster has formed.
pub(super) fn is_from_the_start(fault: &Fault) -> bool {
    fault.action == Action::ClockJump && fault.at == 0.0
}

impl World<'_> {
    pub(super) fn set_clocks(&mut self) {
        for (index, _) in self.scenario.faults.iter().enumerate().filter(|(_, fault)| is_from_the_start(fault)) {
            self.on_fault(index, None);
        }
    }

    /// A leader goes by its roster at once, while an operator sees that only when it is saved.
    pub(super) fn judge_clocks_of_roster(&mut self, leader: usize) {
        let nodes = self.status(leader).map_or(vec![], |status| status.nodes);
        self.health.latest_members =
            nodes.iter().filter(|entry| entry.has_joined).filter_map(|entry| node_named(&entry.name)).collect();
        self.judge_latest_members();
    }

    fn judge_latest_members(&mut self) {
        let members = &self.health.latest_members;
        let wrong = members.iter().filter(|&&node| self.machines[node].clock.is_wrong()).count();
        self.health.clocks_trusted &= wrong == 0 || 2 * wrong < members.len();
    }

    pub(super) fn judge_clocks(&mut self, sound: usize) {
        self.judge_latest_members();
        let wrong = || (0..self.machines.len()).filter(|&node| self.machines[node].clock.is_wrong());
        // A node that has yet to join has no say in the time.
        let (wrong_members, members) = match self.phase {
            Phase::Forming => (wrong().count(), self.machines.len()),
            _ => (wrong().filter(|&node| self.health.is_member(node)).count(), self.health.members()),
        };
        self.health.clocks_trusted &= wrong_members == 0 || 2 * wrong_members < members;
        let wrong = wrong().count();
        let are_all_heard = 2 * wrong < sound && sound == self.health.roster_size_max();
        self.ledger.clocks.are_split = wrong > 0 && 4 * wrong >= members && !are_all_heard;
        self.ledger.clocks.on_clocks(self.stage.now, wrong == 0 && self.health.duty.owed_since().is_some());
    }
}
