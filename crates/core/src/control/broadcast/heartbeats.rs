//! The leader's sign of life, which also says how far the log is saved.

use crate::context::Context;
use crate::control::Leader;
use crate::control::overview::overview;
use crate::control::sequencing::pace::SHARDS_BEHIND;
use crate::control::sequencing::replicator::audience;
use crate::ingest::admission::BySize;
use crate::protocol::message::{Heartbeat, IDLE_WAVE_US, LeaderMessage, Message, Tempo};
use crate::protocol::view::{DiskGrant, Marks};
use crate::types::roster::bolder_k;
use crate::types::timeout::{BULK_GAP_US, OVERDUE, TICK_US, Timeout};
use crate::types::{Micros, NodeId, Wave};

const START_UP: Timeout = Timeout::with_slack_percent(0, 1600);

/// When heartbeats go out.
pub struct Heartbeats {
    /// As of the last tick.
    pub are_twins_level: bool,
    /// Counts those to all.
    serial: u64,
    /// When the next is owed to the nodes that are up, and when the others were last called.
    due_us: Micros,
    called_us: Micros,
    written_us: Micros,
    must_announce: bool,
}

impl Heartbeats {
    pub fn new(cx: &Context) -> Self {
        Self {
            are_twins_level: false,
            serial: 0,
            due_us: 0,
            called_us: 0,
            written_us: cx.mono_us(),
            must_announce: false,
        }
    }

    pub fn due_us(&self) -> Micros {
        self.due_us
    }

    /// Whether waves were saved that the nodes with sinks have not heard of.
    pub fn must_announce(&self) -> bool {
        self.must_announce
    }

    pub fn on_write(&mut self, cx: &Context) {
        self.written_us = cx.mono_us();
    }

    pub fn on_saved(&mut self) {
        self.must_announce = true;
    }

    /// The next goes to all, and at once.
    pub fn hasten(&mut self) {
        self.due_us = 0;
    }

    /// Returns whether this one also calls the absent. `wave_gap_us` is given while shards are awake.
    fn on_sending(&mut self, cx: &Context, to_all: bool, wave_gap_us: Option<Micros>) -> bool {
        self.must_announce = false;
        if to_all {
            (self.serial, self.due_us) = (self.serial + 1, cx.mono_us() + self.gap_us(cx, wave_gap_us));
        }
        let calls_the_absent = to_all && cx.since(self.called_us) >= IDLE_WAVE_US;
        if calls_the_absent {
            self.called_us = cx.mono_us();
        }
        calls_the_absent
    }

    /// Primaries close on a heartbeat, and share syncs only if it is the same one. So with shards none comes between
    /// two waves.
    fn gap_us(&self, cx: &Context, wave_gap_us: Option<Micros>) -> Micros {
        match wave_gap_us {
            _ if cx.since(self.written_us) >= OVERDUE.base_us => IDLE_WAVE_US,
            // While writes come, a stopped leader is missed sooner. But every node answers, which late nodes are spared.
            None => cx.bus.net.slack.lasting_load_us().clamp(TICK_US, IDLE_WAVE_US),
            Some(gap_us) => (gap_us * 3 / 2).clamp(TICK_US, IDLE_WAVE_US),
        }
    }
}

impl Leader {
    /// How late it may be while a large cluster gets its first block and its program.
    pub(in crate::control) fn start_up_us(&self, cx: &Context) -> Micros {
        let is_starting = self.replicator.saved == 0 || self.peers.are_loading(cx);
        if is_starting { cx.allow(START_UP) } else { 0 }
    }

    /// Whether a large cluster is getting its first roster or its program. The queues then delay and break connections.
    pub(in crate::control) fn is_crowded_by_start(&self, cx: &Context) -> bool {
        cx.bus.net.slack.is_large_cluster() && (self.replicator.saved == 0 || self.peers.are_loading(cx))
    }

    fn tempo(&self, cx: &Context) -> Tempo {
        let backlogs = &self.pace.backlogs;
        let tempo = Tempo {
            gap_us: self.pace.gap_us,
            has_live_writes: backlogs.has_live_writes(),
            saves_soon: self.checkpoints.is_announced(cx, self.sequencer.last)
                || (self.changes.is_near() && self.checkpoints.is_idle()),
            yielding: backlogs.yielding,
            bytes_per_s: self.replicator.window.bytes_in(cx.mono_us(), 1_000_000),
            save_us: self.replicator.latency_us,
            ..Tempo::default()
        };
        let waited_for = backlogs.full.values().copied().chain([backlogs.apart, backlogs.inflows.pressed]);
        let apart = if self.sharding().is_hashed() { backlogs.apart } else { waited_for.collect() };
        if self.shards() == 0 {
            return Tempo { apart, ..tempo };
        }
        let overdue_us = cx.allow(OVERDUE);
        // A wave takes so long to reach the last cells and be reported, with no queue on its way.
        let way_us = if cx.spares_live_path() { 2 * self.peers.round_trip_max_us() + BULK_GAP_US } else { 0 };
        let full = [
            (backlogs.behind(cx.allow(SHARDS_BEHIND), true) | backlogs.falling_behind(overdue_us * 3 / 2))
                - backlogs.blameless,
            backlogs.behind(overdue_us + way_us, false) | backlogs.falling_behind(overdue_us),
        ];
        let caps = self.caps(cx);
        let full = BySize::from_array(full).map(|size, regions| regions | caps.shut(size)).into_array();
        let k = usize::from(audience!(self).code(cx, usize::MAX).k);
        let k = if cx.bus.net.slack.is_large_cluster() { bolder_k(k).min(self.membership.roster.k_max()) } else { k };
        let credit = if self.pace.have_shards_room { self.credit_of_each_lane().div_ceil(self.shards()) } else { 0 };
        Tempo {
            full,
            apart,
            credit: credit.try_into().unwrap_or(u32::MAX),
            k,
            disk_waves: self.checkpoints.disk_waves,
            ..tempo
        }
    }

    /// How many waves the smallest disk holds that a quorum needs.
    pub(in crate::control) fn disk_waves(&self, cx: &Context) -> Wave {
        let mut disks: Vec<_> = self.peers.up().filter_map(|(_, peer)| peer.disk_waves).collect();
        disks.sort_unstable();
        disks.into_iter().rev().take(self.membership.roster.holders_needed(1)).min().unwrap_or(cx.disk_waves)
    }

    fn next_heartbeat(&self, cx: &Context) -> Heartbeat {
        let marks = Marks {
            history: self.checkpoints.history(),
            checkpoint: self.checkpoints.saved(),
            kept: self.checkpoints.kept(),
            floor: self.checkpoints.floor(),
            released: self.seeding.released(overview!(self)),
            saved: self.replicator.saved,
            quarantines: self
                .dedup_table
                .quarantines
                .partition_point(|quarantine| quarantine.logged <= self.replicator.saved),
            given_up: self.given_up(),
            recut: self.backfill.recut,
        };
        let marks = match crate::types::planted!(cx, FloorIgnored) {
            true => Marks { kept: marks.history, floor: marks.checkpoint, ..marks },
            false => marks,
        };
        let disk_grant = DiskGrant {
            unowed_through: self.checkpoints.unowed_through(),
            may_use_reserve: self.reserves.are_in_use(),
            state_bytes: self.credit.state_bytes,
            minutes_left: if self.credit.is_full { Some(0) } else { self.retention.minutes_left },
        };
        let grace_us = self.start_up_us(cx) + self.peers.grace_us(cx);
        let (sent_us, next_us) = (cx.mono_us(), self.heartbeats.due_us.saturating_sub(cx.mono_us()) + grace_us);
        let (clock, round_trip_us) = (self.clock.read(cx), self.peers.round_trip_max_us());
        Heartbeat {
            is_to_all: false,
            down_in: None,
            marks,
            disk_grant,
            output: self.pace.output(cx, self.replicator.saved),
            are_twins_level: self.heartbeats.are_twins_level,
            are_cells_at_work: self.pace.are_cells_at_work(),
            serial: self.heartbeats.serial,
            clock,
            ahead_ms: self.clock.ahead_ms(),
            sent_us,
            next_us,
            round_trip_us,
            tempo: self.tempo(cx),
        }
    }

    /// Tells everyone how far the log is saved, or only the nodes whose sinks wait to hear.
    pub(in crate::control) fn heartbeat(&mut self, cx: &mut Context, to_all: bool) {
        let wave_gap_us = self.lanes(cx).has_shards.then_some(self.pace.gap_us);
        let calls_the_absent = self.heartbeats.on_sending(cx, to_all, wave_gap_us);
        if to_all {
            self.peers.expect_answers(cx);
        }
        let called =
            self.peers.all().filter(|(_, peer)| calls_the_absent || (peer.is_up() && (to_all || peer.is_watching)));
        self.send_heartbeat(cx, called.map(|(node, _)| node), to_all);
    }

    pub(in crate::control) fn send_heartbeat(
        &self,
        cx: &mut Context,
        nodes: impl Iterator<Item = NodeId>,
        is_to_all: bool,
    ) {
        let (heartbeat, view) = (Heartbeat { is_to_all, ..self.next_heartbeat(cx) }, self.announced.view.as_ref());
        let (up, down): (Vec<_>, _) = nodes.partition(|&node| view.is_some_and(|view| view.is_up(node)));
        self.tell_what_is_recorded(cx, &up);
        for (nodes, down_in) in [(up, None), (down, view.map(|view| view.version))] {
            if !nodes.is_empty() {
                let heartbeat = LeaderMessage::Heartbeat(Heartbeat { down_in, ..heartbeat });
                cx.bus.multicast(nodes, &Message::FromLeader(self.term, heartbeat));
            }
        }
    }
}
