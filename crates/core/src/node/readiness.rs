//! Whether the node can serve clients, and what it tells of itself.

use super::{Node, problems, status};
use crate::log::footing::own_footing;
use crate::protocol::view::{ClusterState, Footing};
use crate::types::roster::Member;
use crate::types::timeout::PROMISE;
use crate::types::{Micros, Now, Refusal, Status};

const LOST_STATE: &str = "the state of the last checkpoint, of which too little is left on the disks: \
                          bring the lost folders back, or restore a backup";
const HELD: &str = "the disks are full: give them more room, or commit or drop a named sink that is behind";

const MINUTES_PER_DAY: f64 = 1440.0;

impl Node {
    pub fn has_leader(&self) -> bool {
        self.election.has_leader()
    }

    /// Whether clients gain nothing by turning to another node, since a new leader is taking over or all nodes are crowded.
    pub fn is_holding(&self) -> bool {
        self.cx.is_holding() || self.gateway.is_crowded(&self.cx)
    }

    fn is_flowing(&self, now: Now) -> bool {
        self.follower.marks.saved > 0 && now.mono_us.saturating_sub(self.follower.saved_us) < PROMISE.base_us
    }

    /// Clients may wait through an election, but not on a node that has long been out of touch.
    pub(super) fn cut_off(&self) -> Option<Refusal> {
        let is_useful = self.follower.cluster_state.is_some() && self.is_flowing(self.cx.now);
        let cause = if self.are_waves_held() { HELD } else { "this node is not in touch with a leader and a majority" };
        (!is_useful).then(|| Refusal::Unavailable(cause.into()))
    }

    /// Whether the leader is there, and keeps the last room of the disks for commits and drops of named sinks.
    pub(super) fn are_waves_held(&self) -> bool {
        self.has_leader()
            && self.follower.is_heard()
            && self.follower.current().is_some_and(|it| it.view.warnings.holds_waves)
    }

    /// Why the leader wants no writes, though waves are saved.
    pub(super) fn refusal_of_writes(&self) -> Option<Refusal> {
        let warnings = &self.follower.current()?.view.warnings;
        if warnings.is_state_lost {
            Some(Refusal::Unavailable(format!("the cluster waits for {LOST_STATE}")))
        } else if warnings.refuses_writes {
            Some(Refusal::OutOfMemory)
        } else if let Some(sink) = &warnings.blocking_sink {
            Some(Refusal::SinkBehind(sink.clone()))
        } else {
            warnings.lacks_room.then_some(Refusal::OutOfDisk)
        }
    }

    fn is_state_lost(&self) -> bool {
        self.follower.current().is_some_and(|it| it.view.warnings.is_state_lost)
    }

    /// Whether a disk is full, and by the last leader's word too few others work to save a wave.
    pub(super) fn lacks_disks(&self) -> bool {
        let warnings = self.follower.cluster_state.as_ref().map(|it| &it.view.warnings);
        let is_failing = |id| warnings.is_some_and(|it| it.failing_disks.contains(&id));
        let works = |_, it: &Member| !(is_failing(it.id) || it.id == self.cx.me && self.store.is_full());
        let is_any_full = self.store.is_full() || warnings.is_some_and(|it| it.has_full_disk);
        // Writers stay with a node that says so, which it therefore must not say on old news.
        let roster = self.store.roster().filter(|roster| !self.election.is_apart(roster));
        is_any_full && roster.is_some_and(|roster| roster.spare(works).is_none())
    }

    fn waiting_for(&self, now: Now) -> Option<String> {
        Some(if let Some(founding) = &self.founding {
            format!("{} more nodes to join before the cluster is founded", founding.missing(&self.cx))
        } else if let Some(foundation) = &self.foundation {
            if foundation.is_laid() { "its disk to take the first wave" } else { "the restored state to be saved" }
                .into()
        } else if self.store.roster().is_none() {
            "an answer from a leader, through the addresses to join".into()
        } else if self.lacks_disks() && !self.is_flowing(now) {
            "room on the disks, most of which are full".into()
        } else if !self.election.has_leader() {
            let candidate = self.election.candidate().and_then(|node| self.store.roster()?.member(node));
            match (&self.election.obstacle, candidate) {
                (Some(obstacle), _) => obstacle.clone(),
                (None, Some(it)) => format!("a leader to be elected; the status of {} may say more", it.profile.name),
                (None, None) => "a leader to be elected".into(),
            }
        } else if self.follower.current().is_none() {
            "the graph, from the leader".into()
        } else if !self.follower.is_heard() {
            "the leader to hear this node".into()
        } else if !self.follower.has_fresh_news() {
            "news from the leader, as this node has stood still".into()
        } else if !self.is_flowing(now) {
            "enough nodes to save a wave".into()
        } else {
            return None;
        })
    }

    fn output_age_us(&self, now: Now) -> Option<Micros> {
        self.follower.output.map(|(_, age_us, heard_us)| age_us + now.mono_us.saturating_sub(heard_us))
    }

    /// Waves may be saved all the while, so only the cells' progress shows that sinks get them. A cell that is behind and
    /// at work holds up no other.
    fn stalled_outputs(&self, now: Now) -> Option<String> {
        match self.output_age_us(now) {
            _ if self.is_state_lost() => Some(LOST_STATE.into()),
            Some(age_us) if age_us < self.cx.allow(PROMISE) || self.follower.are_cells_at_work => None,
            Some(age_us) => Some(format!("outputs, the newest of which is {} s old", age_us / 1_000_000)),
            None => Some("outputs, of which it has seen none yet".into()),
        }
    }

    /// The leader knows whether what this node lacks is covered, once it has heard what that is.
    pub(super) fn own_footing(&self) -> Footing {
        let is_excused = |it: &ClusterState| it.view.footing(self.cx.me) == Footing::Whole;
        let is_told = !self.store.has_fresh_damage(&self.cx);
        match own_footing(&self.cx, &self.store, self.follower.marks.kept) {
            Footing::Refilling if is_told && self.follower.cluster_state.as_ref().is_some_and(is_excused) => {
                Footing::Whole
            }
            own => own,
        }
    }

    pub fn status(&self, now: Now) -> Status {
        let cluster_state = self
            .follower
            .current()
            .filter(|_| self.election.has_leader() && self.follower.is_heard() && self.follower.has_fresh_news());
        let disk =
            status::Disk { footing: self.own_footing(), is_failing: self.store.disk_report(&self.cx).is_failing };
        let cluster = self
            .store
            .roster()
            .map(|roster| status::describe(&self.cx, roster, disk, cluster_state))
            .unwrap_or_default();
        let missing_history = self.store.gap(self.follower.marks.kept);
        let out_of_touch = self.waiting_for(now);
        let is_in_touch = out_of_touch.is_none();
        let (waiting_for, marks, mut usage) =
            (out_of_touch.or_else(|| self.stalled_outputs(now)), self.follower.marks, self.store.usage());
        self.cells.add_usage(&mut usage);
        usage.queued_bytes +=
            self.gateway.bytes + self.primaries.bytes() + self.cx.blob_cache.bytes() + self.sinks.queued_bytes();
        usage.queued_bytes += self.cx.bus.net.bytes() + self.cold.queued_bytes();
        usage.cold_bytes = self.cold.bytes();
        usage.log_bytes += self.leader.as_ref().map_or(0, |leader| leader.bytes());
        let mut status = Status {
            name: self.cx.profile.name.clone(),
            id: self.cx.me.to_hex(),
            ready: waiting_for.is_none(),
            waiting_for,
            refusal_of_writes: self.refusal_of_writes(),
            notices: Vec::from_iter(self.gateway.turnouts.problem(now.mono_us, self.store.roster().map(|it| &**it))),
            stall: self.store.roster().and_then(|roster| self.election.stall(&self.cx, roster)),
            saved_wave: marks.saved,
            output_wave: self.follower.output.map_or(0, |(wave, ..)| wave),
            output_age_ms: self.output_age_us(now).map(|age_us| age_us / 1000),
            checkpoint_wave: marks.checkpoint,
            history_wave: marks.history,
            missing_history,
            awaits_larger_share: self.store.awaits_larger_share(marks.kept)
                || (self.was_whole && disk.footing == Footing::Whole),
            days_until_full: self.store.minutes_left(&self.cx).map(|minutes| f64::from(minutes) / MINUTES_PER_DAY),
            time_ahead_ms: self.follower.time.ahead_ms,
            usage,
            ..cluster
        };
        let is_listed = status.own().is_some_and(|me| me.release.as_ref() == Some(&self.cx.release));
        let are_all_back = status.nodes.iter().all(|node| node.up && node.replica);
        let members = self.follower.misfits.iter().filter_map(|it| Some((self.store.roster()?.member(it.node)?, it)));
        let running = members.filter(|(member, misfit)| member.incarnation == misfit.process);
        status.differing = running.map(|(member, it)| (member.profile.name.clone(), it.subject.clone())).collect();
        status.settled =
            status.ready && is_listed && are_all_back && self.follower.are_twins_level && status.differing.is_empty();
        self.leader.iter().for_each(|leader| leader.add_gauges(&mut status));
        cluster_state.iter().for_each(|it| super::state_sizes::add(&mut status, &it.program, self.cells.sizes()));
        problems::judge(status, is_in_touch)
    }
}
