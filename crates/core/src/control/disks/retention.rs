//! Decides how much history the cluster offers, by its age, the named sinks and what the nodes say of their disks.

use super::sink_backlog::SinkBacklog;
use crate::context::Context;
use crate::control::Leader;
use crate::control::checkpoints::Checkpoints;
use crate::control::sequencing::sequencer::Sequencer;
use crate::protocol::block::Quiet;
use crate::protocol::message::DiskReport;
use crate::types::roster::{Roster, RosterVersion, minority};
use crate::types::{NodeId, Wave};
use std::collections::{BTreeMap, BTreeSet};

/// Of the sinks that lose their history, so many are named at a time.
const NAMED_MAX: usize = 100;
/// A checkpoint frees the log before it. After fewer waves than this, it would take more room than it frees.
const WAVES_MIN: Wave = 64;
/// A scrub or a refill of the whole log takes as long for a small wave as for this many bytes.
const WAVE_BYTES_CHARGED: u64 = 512;

#[derive(Default)]
pub struct Retention {
    disks: BTreeMap<NodeId, DiskReport>,
    /// The roster for which the next three were worked out, unless a disk has changed since.
    counted: Option<RosterVersion>,
    /// More than a minority would like to be rid of the waves up to here, or have no room for them.
    crowded_through: Wave,
    /// The same for the waves that are in the way of a renewal, and of any writes.
    blocked: (Wave, Wave),
    /// The same for the waves that exceed `history_disk_bytes`, and so go even if a named sink needs them.
    exceeded_through: Wave,
    /// The waves up to here are in the way of some member's refill.
    unfilled_through: Wave,
    pub sink_backlog: SinkBacklog,
    /// By sink, for the next wave to log.
    pub quiet: BTreeMap<String, Quiet>,
    /// The last wave that no member had enough of, and the last that an earlier leader let go of.
    lost_through: Wave,
    expired_through: Wave,
    /// The latest that any node's refill waits for.
    wanted_checkpoint: Wave,
    /// The highest that any node with a rotten disk waits for.
    wanted_floor: Wave,
    /// Whether any disk does. Renewal only keeps pace with other writes, so one disk cannot burden the cluster.
    wants_renewal: bool,
    pub failing_disks: BTreeSet<NodeId>,
    pub has_full_disk: bool,
    pub minutes_left: Option<u32>,
    pub sinks_at_risk: Vec<String>,
    pub sinks_without_history: Vec<(String, Wave)>,
}

impl Retention {
    pub fn on_report(&mut self, from: NodeId, disk: DiskReport) {
        self.expired_through = self.expired_through.max(disk.expired_through);
        self.wanted_checkpoint = self.wanted_checkpoint.max(disk.wanted_checkpoint);
        self.wanted_floor = self.wanted_floor.max(disk.wanted_floor);
        if self.disks.insert(from, disk) != Some(disk) {
            self.counted = None;
        }
    }

    pub fn disk(&self, node: NodeId) -> Option<DiskReport> {
        self.disks.get(&node).copied()
    }

    pub fn on_expired(&mut self, wave: Wave) {
        self.expired_through = self.expired_through.max(wave);
    }

    pub fn on_lost(&mut self, wave: Wave) {
        self.lost_through = self.lost_through.max(wave);
    }

    /// The floor from which no checkpoint needs what is lost or rotten.
    pub fn wanted_floor(&self) -> Wave {
        self.lost_through.max(self.wanted_floor)
    }

    /// History outlasts any minority of the disks, so the smallest few decide nothing.
    pub fn count(&mut self, roster: &Roster) {
        if self.counted.replace(roster.version) == Some(roster.version) {
            return;
        }
        self.disks.retain(|&id, _| roster.member(id).is_some());
        let most = |wave: fn(&DiskReport) -> Wave| {
            let mut waves: Vec<Wave> = self.disks.values().map(wave).collect();
            waves.sort_unstable();
            waves.into_iter().nth_back(minority(roster.members.len())).unwrap_or(0)
        };
        self.crowded_through = most(|disk| disk.crowded_through.max(disk.dropped_through));
        self.exceeded_through = most(|disk| disk.exceeded_through);
        self.blocked = (most(|disk| disk.tight_through), most(|disk| disk.full_through));
        let mut minutes_left = Vec::from_iter(self.disks.values().filter_map(|disk| disk.minutes_left));
        minutes_left.sort_unstable();
        self.minutes_left = minutes_left.get(minority(roster.members.len())).copied();
        self.wants_renewal = self.disks.values().any(|disk| disk.wants_renewal);
        self.has_full_disk = self.disks.values().any(|disk| disk.is_failing && disk.is_full);
        self.failing_disks = self.disks.iter().filter(|(_, disk)| disk.is_failing).map(|(&id, _)| id).collect();
    }

    /// Takes the members that lack some of their share, or room for a checkpoint. One with no room for live waves is about to.
    pub fn on_refilling(&mut self, nodes: impl Iterator<Item = NodeId>) {
        let full = self.disks.values().copied().filter(|disk| disk.is_failing && disk.is_full);
        let tight = nodes.filter_map(|node| self.disk(node)).filter(|disk| disk.is_tight).chain(full);
        self.unfilled_through = tight.map(|disk| disk.tight_through).max().unwrap_or(0);
    }

    pub fn review(
        &mut self,
        cx: &mut Context,
        checkpoints: &mut Checkpoints,
        sinks: &BTreeMap<String, Wave>,
        &Sequencer { last, time_ms, .. }: &Sequencer,
        saved: Wave,
    ) {
        let crowded = self.crowded_through;
        // A sink that has lost its history holds on to none.
        let held = sinks.values().copied().filter(|&wave| wave >= checkpoints.history()).min();
        let is_pin_saved = checkpoints.pin(held, last, saved);
        let oldest_ms = time_ms.saturating_sub(cx.settings.history_s * 1000);
        let too_many = last.saturating_sub(cx.settings.history_bytes() / WAVE_BYTES_CHARGED);
        let (unwanted, gone) = (crowded.max(too_many), self.exceeded_through.max(self.lost_through));
        checkpoints.expire(oldest_ms, unwanted, gone, self.expired_through);
        if is_pin_saved {
            checkpoints.thin(cx.settings.bookmarks_max);
        }
        checkpoints.renewer.is_crowded = self.wants_renewal || crowded.max(too_many) > checkpoints.floor();

        self.sink_backlog.review(cx, checkpoints, sinks, self.blocked);
        checkpoints.renewer.is_in_vain = self.sink_backlog.has_any();

        let history = checkpoints.history();
        let latest = checkpoints.latest.wave;
        let is_due = |floor: Wave| floor > checkpoints.floor() && !checkpoints.renewer.is_put_off;
        let is_floor_in_the_way = is_due(crowded.max(self.lost_through));
        if is_due(self.wanted_floor)
            || (is_floor_in_the_way || self.wanted_checkpoint > latest) && last > latest + WAVES_MIN
        {
            checkpoints.seal(last);
        }
        let crowded = if self.sink_backlog.has_any() { crowded.max(self.blocked.0) } else { crowded };
        let safe =
            if crowded > checkpoints.kept() { checkpoints.first_from(crowded).unwrap_or(latest) } else { history };
        // One small disk stops no writes, but is no replica until those sinks have committed.
        let safe = match self.unfilled_through > checkpoints.kept() {
            true => safe.max(checkpoints.first_from(self.unfilled_through).unwrap_or(latest)),
            false => safe,
        };
        let named = |waves: std::ops::Range<Wave>| {
            let within = sinks.iter().filter(move |(_, wave)| waves.contains(wave));
            within.take(NAMED_MAX).map(|(name, &wave)| (name.clone(), wave))
        };
        for sink in newly(&mut self.sinks_at_risk, named(history..safe).map(|(name, _)| name).collect()) {
            cx.warn("sink_at_risk", format!("the disks are filling with what the sink {sink:?} has yet to commit"));
        }
        for (sink, _) in newly(&mut self.sinks_without_history, named(0..history).collect()) {
            cx.warn(
                "sink_history_gone",
                format!("the sink {sink:?} is behind the history, which now begins after wave {history}"),
            );
        }
    }
}

impl Leader {
    /// A sink that gets no frames has nothing to commit, and would stop writes for good. So its position moves on
    /// without a commit, whenever that takes it past a checkpoint.
    pub(in crate::control) fn on_quiet_sink(&mut self, quiet: Quiet) {
        let checkpoint = |wave| self.checkpoints.locate(wave).map(|bookmark| bookmark.wave);
        let sink = &quiet.reader.sink;
        if self.dedup_table.is_advanced_by(&quiet)
            && checkpoint(self.dedup_table.sinks[sink]) < checkpoint(quiet.through)
        {
            self.retention.quiet.insert(sink.clone(), quiet);
        }
    }
}

/// Replaces a sorted list, and gives those that were not in it.
fn newly<T: Clone + Ord>(known: &mut Vec<T>, names: Vec<T>) -> Vec<T> {
    let before = std::mem::replace(known, names);
    known.iter().filter(|name| before.binary_search(name).is_err()).cloned().collect()
}
