//! The course of a run, and the regular look at the nodes' status that drives it.

use super::duty::{DiskState, Facts};
use super::machine::Condition;
use super::{Due, World};
use crate::check::{LAG_MAX, Sample};
use crate::report::Promise;
use crate::scenario::{Action, node_name, node_named};
use crate::time::{MILLISECOND, Micros, SECOND, from_seconds, seconds};
use wavefront_core::Status;

pub(crate) const POLL_INTERVAL: Micros = 100 * MILLISECOND;
const BACKUP_INTERVAL: Micros = 2 * SECOND;
/// A status lists every node, so in a large cluster only so many nodes are asked in each poll, in turn.
const STATUSES_PER_POLL: usize = 9;
const NEWCOMERS_PER_POLL: usize = 64;
/// The promised limit for a node to become ready.
const RECOVERY_TIME_MAX: Micros = 60 * SECOND;
/// How long a cluster that lost most of its disks is watched for wrong answers.
const DOOMED_WATCH: Micros = 5 * SECOND;
/// Placement has settled once no runner has started for this long. A node is taken for slow for 5 s, so a move that is
/// called off is begun again by then.
const REST: Micros = 7 * SECOND;
/// How often the operator repeats a command that has had no effect.
const OPERATOR_INTERVAL: Micros = 4 * SECOND;
/// A machine that takes up to this many times as long over everything excuses nothing.
const SLOWDOWN_BORNE_MAX: f64 = 10.0;
/// Even an idle cluster makes a wave this often.
const WAVE_GAP_MAX: Micros = 250 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Forming,
    /// Traffic flows and faults strike.
    Storm,
    /// Only faults that are for good remain, and the cluster must come to rest.
    Calm {
        since: Micros,
    },
    Over,
}

impl World<'_> {
    pub(super) fn on_poll(&mut self) {
        let now = self.stage.now;
        self.stage.after(POLL_INTERVAL, Due::Poll);
        self.observe();
        let rolls_back =
            || self.scenario.faults.iter().any(|fault| matches!(fault.action, Action::Rollback | Action::OldCopy));
        if now.is_multiple_of(BACKUP_INTERVAL) && rolls_back() {
            let members = self.health.members();
            self.machines.iter_mut().for_each(|machine| machine.disk.back_up(members));
        }
        if std::mem::take(&mut self.health.lacks_room) {
            self.make_room_for_state();
        }
        match self.phase {
            Phase::Forming => return self.while_forming(),
            Phase::Storm
                if now >= from_seconds(self.scenario.seconds) && self.faults.active.iter().all(|f| f.for_good) =>
            {
                self.stage.note("calm_began", || self.health.duty.describe());
                self.phase = Phase::Calm { since: now };
            }
            Phase::Calm { since } => self.while_calm(since),
            _ => {}
        }
        if now.is_multiple_of(OPERATOR_INTERVAL) {
            self.repeat_drains();
            self.readdress_newcomers();
        }
        self.keep_rot_fair(false);
        self.vouch_if_needed();
        self.with_clients(|clients, env| clients.check_progress(env));
        self.samples.push(Sample {
            at: now,
            is_under_fault: !self.faults.active.is_empty(),
            has_majority: self.health.duty.has_majority() && !self.health.doomed,
            owed_since: self.clients.first_sink_owed_since(),
        });
    }

    fn while_forming(&mut self) {
        if (0..self.machines.len()).all(|node| self.health.is_counted(node)) {
            self.stage.note("cluster_formed", || format!("{} nodes", self.machines.len()));
            self.phase = Phase::Storm;
            self.schedule_faults();
            self.with_clients(|clients, env| clients.start(env));
        } else if self.stage.now > RECOVERY_TIME_MAX {
            self.stage.violate(Promise::Recovers, format!("the cluster did not form: {}", self.health.duty.describe()));
        }
    }

    fn while_calm(&mut self, since: Micros) {
        let waited = self.stage.now - since;
        // Those go on after the last fault, and each is a cause for moves.
        let has_stalls = self.scenario.machines.stall_ms[1] > 0.0;
        if waited > 0 && self.stage.now.is_multiple_of(OPERATOR_INTERVAL) {
            self.with_clients(|clients, env| clients.commit_sinks_at_risk(env));
        }
        if self.health.doomed {
            if waited >= DOOMED_WATCH {
                self.stage.note("ended_beyond_minority", String::new);
                self.phase = Phase::Over;
            }
        } else if !self.health.duty.can_recover(|node| self.health.is_draining(node)) && !self.faults.active.is_empty()
        {
            // Faults that are for good may add up to a majority, which leaves nothing to check.
            self.end_faults(|_| true);
            self.phase = Phase::Calm { since: self.stage.now };
        } else if let Some(open) = self.unfinished_business(true) {
            let is_excused = self.awaits_only_changes(since);
            if waited > RECOVERY_TIME_MAX && !is_excused {
                let message =
                    format!("{} s after the last fault, {open}; {}", seconds(waited), self.health.duty.describe());
                self.stage.violate(Promise::Recovers, message);
            }
        } else if self.stage.now < self.runner_started_at + REST && !has_stalls {
            let finished_at = *self.finished_at.get_or_insert(self.stage.now);
            if self.runner_started_at > (since + RECOVERY_TIME_MAX).max(finished_at) {
                let message = format!("{} s after the last fault, runners are still started", seconds(waited));
                self.stage.violate(Promise::Recovers, message);
            }
        } else {
            if !self.faults.active.is_empty() || self.machines.iter().any(|machine| machine.retired && machine.dark) {
                self.stage.counters.add("ended_with_minority_broken");
            }
            self.phase = Phase::Over;
        }
    }

    /// A reading that is a minute ahead can put a change off for all of the time to recover. The refusals must end
    /// within that time, and the nodes and writers must have come to rest in it.
    fn awaits_only_changes(&mut self, since: Micros) -> bool {
        let Some((refused_at, due)) = self.clients.put_off_changes() else { return false };
        let (now, limit) = (self.stage.now, since + RECOVERY_TIME_MAX);
        if self.rested_at < since && now <= limit && self.unfinished_business(false).is_none() {
            self.rested_at = now;
        }
        self.rested_at >= since && refused_at <= limit && now <= due
    }

    /// What is still open on the nodes that reach a majority, or for the clients. The last read follows the changes.
    fn unfinished_business(&mut self, with_changes: bool) -> Option<String> {
        let in_touch: Vec<usize> =
            (0..self.machines.len()).filter(|&node| self.health.duty.is_in_touch(node)).collect();
        // A drain hands over to the nodes that stay. If all of those are broken, it must wait.
        let has_heir = (0..self.machines.len())
            .any(|node| self.health.is_sound(node) && !self.health.is_draining(node) && !self.health.is_outside(node));
        for &node in &in_touch {
            if self.health.is_draining(node) && has_heir {
                return Some(format!("n{node} is still not drained"));
            } else if !self.health.is_counted(node) {
                return Some(format!("n{node} is still not a replica"));
            }
        }
        let open = match with_changes {
            true => self.with_clients(|clients, env| clients.unfinished_business(env)),
            false => self.clients.unsettled_batch(),
        };
        open.or_else(|| self.unfinished_stripes(&in_touch)).or_else(|| {
            in_touch.into_iter().find_map(|node| {
                let status = self.status(node)?;
                let is_replica = status.nodes.iter().any(|entry| entry.replica && entry.name == status.name);
                if !status.ready {
                    Some(format!("n{node} is still not ready"))
                } else if !is_replica && !self.health.may_lack_history() {
                    Some(format!("n{node} still lacks its history, {:?}", status.missing_history))
                } else {
                    None
                }
            })
        })
    }

    /// The request may have been lost, and a drained node that starts again joins again.
    fn repeat_drains(&mut self) {
        for node in 0..self.machines.len() {
            if self.health.is_draining(node) && !self.machines[node].retired {
                self.with_clients(|clients, env| clients.drain(env, node));
            }
        }
    }

    /// A node that has never been a member cannot find the cluster once every address that it was given is gone.
    fn readdress_newcomers(&mut self) {
        for node in 0..self.machines.len() {
            let contacts = &self.machines[node].contacts;
            let are_gone = !contacts.is_empty() && contacts.iter().all(|&other| self.machines[other].retired);
            if are_gone
                && self.health.is_outside(node)
                && !self.health.doomed
                && self.status(node).is_some_and(|status| status.nodes.is_empty())
            {
                self.stage.note("operator_gave_addresses", || format!("n{node}"));
                self.kill(node);
                self.apply_faults();
            }
        }
    }

    /// Only where the restart rule needs it, no fault's end is going to help, and the cluster has indeed stalled.
    fn vouch_if_needed(&mut self) {
        let (now, duty, faults) = (self.stage.now, &self.health.duty, &self.faults.active);
        let is_needed = duty.needs_operator() || (faults.is_empty() && duty.is_in_doubt());
        if !is_needed || faults.iter().any(|fault| !fault.for_good) || self.is_saving() || self.health.doomed {
            self.operator_due = now + LAG_MAX;
        }
        if now < self.operator_due {
            return;
        }
        self.operator_due = now + OPERATOR_INTERVAL;
        self.stage.note("operator_vouched", || self.health.duty.describe());
        for node in 0..self.machines.len() {
            if self.health.duty.is_connected(node) && self.health.duty.disk(node) == DiskState::Unverified {
                self.vouch(node);
            }
        }
    }

    /// Only on disks that the last saved state has outgrown, going by the shares in the manual.
    fn make_room_for_state(&mut self) {
        let share = self.health.share_of_state(self.health.members());
        for (node, machine) in self.machines.iter_mut().enumerate() {
            if machine.disk.grow_for_state(share) {
                self.stage.note("disk_outgrown", || node_name(node));
            }
        }
    }

    fn is_saving(&self) -> bool {
        self.stage.now - self.ledger.heard_at < WAVE_GAP_MAX
    }

    /// Asks the leader, the nodes whose votes do not count yet, and some of the others for their status.
    pub(super) fn observe(&mut self) {
        let all = self.machines.len();
        let turn = (self.stage.now / POLL_INTERVAL) as usize;
        let in_turn = |share: usize| (0..all).map(move |offset| (turn * share + offset) % all);
        let waiting = |&node: &usize| self.machines[node].process.is_some() && !self.health.is_counted(node);
        let mut nodes: Vec<usize> = in_turn(NEWCOMERS_PER_POLL).filter(waiting).take(NEWCOMERS_PER_POLL).collect();
        nodes.extend(in_turn(STATUSES_PER_POLL).take(STATUSES_PER_POLL).chain(self.health.leader()));
        nodes.sort_unstable();
        nodes.dedup();
        let mut statuses: Vec<(usize, Status)> =
            nodes.iter().filter_map(|&node| Some((node, self.status(node)?))).collect();
        let mut leaders = statuses.iter().filter_map(|(_, status)| node_named(status.leader.as_ref()?));
        if let Some(unasked) = leaders.find(|leader| !nodes.contains(leader) && *leader < all) {
            statuses.extend(self.status(unasked).map(|status| (unasked, status)));
        }
        for (_, status) in statuses.iter().filter(|(_, status)| status.leader.as_ref() == Some(&status.name)) {
            self.health.on_leader_status(self.stage.now, status);
        }
        self.health.truth.look(self.stage.now, &self.machines);
        for (node, status) in &statuses {
            if self.machines[*node].condition == Condition::default()
                && let Err(untruth) = self.health.truth.check(self.stage.now, status)
            {
                self.stage.violate(Promise::Truthful, format!("the status of n{node} {untruth}"));
            }
            self.health.on_own_status(*node, status);
            self.note_replica(*node, status);
            if status.ready
                && self.health.leader() == Some(*node)
                && self.machines[*node].condition == Condition::default()
            {
                self.check_stripes(Some(status));
                self.audit_history(*node, status);
            }
            self.ledger.on_quarantines(&status.quarantined);
            if let Err(excess) = self.scenario.bounds.check(&self.scenario.settings, &status.usage) {
                self.stage.violate(Promise::Bounded, format!("n{node} holds {excess}"));
            }
        }
        for node in 0..all {
            // A node that was away while it was drained never learns of it, so the operator switches it off.
            if self.health.is_draining(node) && self.health.is_outside(node) && !self.machines[node].retired {
                self.retire(node);
            }
        }
        self.reassess();
    }

    fn reassess_duty(&mut self) {
        let facts = self.machines.iter().enumerate().map(|(node, machine)| {
            let slowed_by = machine.condition.slowed_by.filter(|&factor| factor > SLOWDOWN_BORNE_MAX);
            let works = machine.process.as_ref().is_some_and(|process| process.crawls_until <= self.stage.now)
                && Condition { slowed_by, ..machine.condition } == Condition::default();
            let overruns = machine.process.as_ref().is_some_and(|process| self.stage.now < process.overruns_until);
            Facts { works, overruns, is_dark: machine.dark, ..self.health.facts(node, machine.process.is_some()) }
        });
        let facts: Vec<Facts> = facts.collect();
        let is_broken = (!self.network.cuts.is_empty()).then_some(|a, b| self.network.is_broken(a, b));
        self.health.duty.reassess(self.stage.now, &facts, self.is_saving(), is_broken);
    }

    pub(super) fn reassess(&mut self) {
        let was_owed = self.health.duty.owed_since().is_some();
        self.reassess_duty();
        let machines = &self.machines;
        self.health.reassess(self.stage.now, machines.iter().map(|machine| machine.process.is_some()));
        if was_owed != self.health.duty.owed_since().is_some() && self.phase != Phase::Forming {
            self.stage.note(if was_owed { "majority_lost" } else { "majority_back" }, || self.health.duty.describe());
        }
        self.judge_clocks((0..self.machines.len()).filter(|&node| self.health.is_sound(node)).count());
    }
}
