//! Tells the nodes the roster and the view, whenever those change.

use crate::context::Context;
use crate::control::Leader;
use crate::control::overview::overview;
use crate::control::runners::placement::CatchUp;
use crate::control::runners::quarantine;
use crate::protocol::message::{LeaderMessage, Message};
use crate::protocol::stream::Consumer;
use crate::protocol::view::{ClusterState, View, Warnings};
use crate::types::roster::{Member, RosterVersion};
use crate::types::rules::{AGREEING, JURORS};
use crate::types::timeout::{OVERTAKING, RETRY, Timeout};
use crate::types::{Micros, NodeId};
use std::collections::BTreeSet;
use std::sync::Arc;

const TELL_AGAIN_AT_START: Timeout = Timeout::with_slack_percent(250_000, 800);
/// Nodes that fail together are dealt with together.
const REVIEW_GAP_US: Micros = 5_000;
/// A view costs every node in proportion to their number. So in the long run reviews are this far apart, but after a
/// quiet time a few may come at once.
const MEAN_REVIEW_GAP: Timeout = Timeout::one_way(0);
const EARLY_REVIEWS: Micros = 3;

/// What the nodes were last sent.
#[derive(Default)]
pub struct Announced {
    pub roster: RosterVersion,
    pub view: Option<Arc<View>>,
    /// When the assignments were last reviewed, and until when the reviews and views so far would last at the mean gap.
    reviewed_us: Option<Micros>,
    spent_until_us: Micros,
    /// Those that have asked for the program, so that each group gets one copy.
    pub lacking_program: BTreeSet<NodeId>,
    /// When it was last sent.
    pub program_us: Micros,
}

impl Announced {
    pub fn next_review_us(&self, cx: &Context) -> Micros {
        self.reviewed_us.map_or(0, |reviewed_us| reviewed_us + REVIEW_GAP_US).max(self.affordable_us(cx))
    }

    fn affordable_us(&self, cx: &Context) -> Micros {
        self.spent_until_us.saturating_sub(EARLY_REVIEWS * cx.allow(MEAN_REVIEW_GAP))
    }

    fn spend(&mut self, cx: &Context) {
        self.spent_until_us = self.spent_until_us.max(cx.mono_us()) + cx.allow(MEAN_REVIEW_GAP);
    }
}

impl Leader {
    /// Between two reviews, the leader only heeds who is late.
    pub(in crate::control) fn publish_if_due(&mut self, cx: &mut Context) {
        if cx.mono_us() >= self.announced.affordable_us(cx) {
            return self.publish(cx);
        }
        self.resignation.review(cx, overview!(self), &self.placement.keepers);
        self.grow_tree(cx);
    }

    /// A roster must reach the nodes before any block that is sent under it.
    pub(in crate::control) fn publish_roster(&mut self, cx: &mut Context) {
        let roster = self.membership.roster.clone();
        if std::mem::replace(&mut self.announced.roster, roster.version) != roster.version {
            cx.debug("roster_changed", format!("{} members", roster.members.len()));
            cx.bus.learn_roster(&roster);
            self.peers.follow_roster(cx, &roster);
            self.tell_all(cx, true, false);
        }
    }

    /// Brings the assignments up to date with the nodes that are up, and tells the nodes what has changed.
    pub(in crate::control) fn publish(&mut self, cx: &mut Context) {
        // A successor's first roster goes down its new tree, and that follows from its first view.
        let needs_tree = self.announced.view.is_none() && cx.bus.groups.len() > 0;
        if !needs_tree {
            self.publish_roster(cx);
        }
        self.resignation.review(cx, overview!(self), &self.placement.keepers);
        let roster = &self.membership.roster;
        let is_review = std::mem::take(&mut self.peers.has_changed);
        if is_review {
            let replay = CatchUp {
                copies: match self.seeding.wants_pairs(cx, overview!(self)) {
                    true if self.inspector.adjourned_in > self.checkpoints.latest.wave => JURORS,
                    true => AGREEING,
                    false => 1,
                },
                span_us: self.sequencer.time_ms.saturating_sub(self.checkpoints.latest.time_ms).saturating_mul(1000),
                latest: self.sequencer.last,
                log: self.pace.replay_after(self.checkpoints.latest.wave),
                overran: self.seeding.overran(&self.peers),
            };
            self.placement.weigh(&self.checkpoints.latest);
            let disk_bytes = |node| self.retention.disk(node).map_or(0, |disk| disk.room);
            self.placement.review(cx, roster, &self.peers, &self.pace, &replay, disk_bytes);
            self.sequencer.shares.set_last_waves(self.placement.retirements.last_waves().clone());
            let retired = self.placement.retirements.ended(&self.placement.assignments);
            retired.for_each(|retired| self.seeding.on_retired(&self.peers, retired));
            self.seeding.is_stale = true;
            self.announced.reviewed_us = Some(cx.mono_us());
        }

        let told = self.announced.view.as_deref();
        let disagreement = quarantine::last_disagreement(&self.dedup_table.quarantines);
        let has_relays = self.wants_relays(cx);
        self.grow_tree(cx);
        let mut view = View {
            term: self.term,
            version: told.map_or(0, |view| view.version),
            leader: cx.me,
            epoch: self.program.epoch(),
            since: self.checkpoints.latest.since,
            settlement: self.program.graph().settlement().cloned(),
            lineage: self.sequencer.lineage.clone(),
            up: self.peers.up().map(|(node, _)| node).collect(),
            keepers: self.placement.keepers.clone(),
            has_relays,
            slow: self
                .peers
                .up()
                .map(|(node, _)| node)
                .filter(|&node| has_relays && self.peers.is_slow(node))
                .collect(),
            assignments: self.placement.assignments.clone(),
            juries: self.seeding.juries(overview!(self)),
            is_paired: self.seeding.is_paired(cx, overview!(self)),
            quarantines: self.dedup_table.quarantines_in_force(self.replicator.saved).to_vec(),
            resync: if self.checkpoints.latest.wave >= disagreement { disagreement } else { 0 },
            first_checkpoint: told.map_or(self.checkpoints.latest.wave, |view| view.first_checkpoint),
            awaits_absent: self.peers.all().any(|(_, peer)| !peer.is_up()),
            history_k: self.backfill.history_k,
            renewal_bytes: self.room.renewal_bytes,
            warnings: Warnings {
                footings: self.peers.footings(cx, |id, peer| {
                    self.history_excuses(cx, id, peer) && self.stripes.excuses(cx, (id, peer.incarnation))
                }),
                wrong_clocks: self.clock.wrong.clone(),
                failing_disks: self.retention.failing_disks.clone(),
                has_full_disk: self.retention.has_full_disk || self.reserves.are_in_use(),
                short_of_memory: self.placement.occupancy.levels(&self.peers),
                refuses_writes: self.placement.refuses_writes(cx, &self.peers),
                holds_waves: self.reserves.are_low(),
                lacks_room: self.room.refuses_writes || self.credit.is_full,
                blocking_sink: self.retention.sink_backlog.blocker().or_else(|| self.credit.blocking_sink.clone()),
                is_state_lost: self.is_state_lost(),
                lost_stripes: self.stripes.lost().count(),
                sinks_at_risk: self.retention.sinks_at_risk.clone(),
                sinks_without_history: self.retention.sinks_without_history.clone(),
            },
        };
        // Good news of a few nodes is not worth a view to all while a new leader works off its backlog.
        if let Some(told) = told.filter(|_| cx.is_holding() && cx.spares_live_path()) {
            for (&node, &footing) in
                told.warnings.footings.iter().filter(|(node, _)| view.up.binary_search(node).is_ok())
            {
                view.warnings.footings.entry(node).and_modify(|it| *it = footing.min(*it)).or_insert(footing);
            }
        }
        let is_same = told == Some(&view);
        if is_review || !is_same {
            self.announced.spend(cx);
        }
        if is_same {
            return;
        }
        let told = self.announced.view.as_deref();
        let went_down = |member: &&Member| told.is_some_and(|told| told.is_up(member.id)) && !view.is_up(member.id);
        roster.members.iter().filter(went_down).for_each(|member| cx.info("node_down", member.profile.name.clone()));
        view.version += 1;
        self.sequencer.shares.retain_pullers(
            |node, stream| matches!(stream.consumer, Consumer::Cell(cell) if view.assignments[cell as usize].contains(&node)),
        );
        let view = self.announced.view.insert(Arc::new(view)).clone();
        if needs_tree {
            let first = ClusterState { view, program: self.program.clone(), marks: Default::default(), recorded: None };
            cx.bus.groups = first.groups(roster);
            self.grow_tree(cx);
            self.publish_roster(cx);
        }
        self.tell_all(cx, false, true);
    }

    fn is_state_lost(&self) -> bool {
        (0..).zip(&self.placement.assignments).any(|(cell, nodes)| {
            let has_lost = |&node: &NodeId| self.peers.runner(node, cell).is_some_and(|runner| runner.is_state_lost);
            !nodes.is_empty() && nodes.iter().all(has_lost)
        })
    }

    fn tell_all(&mut self, cx: &mut Context, roster: bool, view: bool) {
        let nodes: Vec<NodeId> = self.peers.up().map(|(node, _)| node).collect();
        self.tell(cx, &nodes, roster, view);
    }

    fn tell(&mut self, cx: &mut Context, nodes: &[NodeId], roster: bool, view: bool) {
        let (checkpoint, floor) = (self.checkpoints.saved(), self.checkpoints.floor());
        let roster =
            roster.then(|| LeaderMessage::Roster { roster: self.membership.roster.clone(), checkpoint, floor });
        for message in roster.into_iter().chain(self.announced.view.clone().filter(|_| view).map(LeaderMessage::View)) {
            for &node in nodes {
                match (self.peers.get_mut(node), &message) {
                    (Some(peer), LeaderMessage::Roster { .. }) => peer.roster_told_us = cx.mono_us(),
                    (Some(peer), _) => peer.view_told_us = cx.mono_us(),
                    _ => {}
                }
            }
            cx.bus.multicast(nodes.iter().copied(), &Message::FromLeader(self.term, message));
        }
        if view {
            self.tell_what_is_recorded(cx, nodes);
        }
    }

    /// Makes up for a roster or a view that a report shows to be missing. A node that is newly up gets the next view.
    pub(in crate::control) fn tell_again(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        has: (RosterVersion, u64),
        is_new: bool,
    ) {
        let Some(peer) = self.peers.get(node) else { return };
        let patience = if self.is_crowded_by_start(cx) { TELL_AGAIN_AT_START } else { RETRY };
        let is_lost = |told_us: Micros, answered_us: Micros| {
            answered_us > told_us + cx.allow(OVERTAKING)
                || cx.since(told_us) > cx.allow(patience) + peer.health.round_trip_us.unwrap_or(0)
        };
        let roster = has.0 < self.announced.roster && (is_new || is_lost(peer.roster_told_us, peer.synced_attempt));
        let lacks_view = self.announced.view.as_ref().is_some_and(|told| has.1 < told.version);
        // The present view would end the runners that it is to keep once it is up.
        let view =
            lacks_view && !is_new && !self.placement.homes.is_awaited(node) && is_lost(peer.view_told_us, peer.echo_us);
        self.tell(cx, &[node], roster, view);
    }
}
