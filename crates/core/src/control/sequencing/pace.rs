//! How long a wave stays open, and whether writes are let in. Waves merge only here, before they have a number.

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::program::Program;
use crate::program::plan::CellId;
use crate::protocol::message::{IDLE_WAVE_US, RunnerReport};
use crate::types::timeout::{ANSWER, BEHIND, MEMORY_US};
use crate::types::{Micros, NodeId, Wave};
use std::collections::VecDeque;

/// The busiest node gets and sends a packet for each of its links in a wave, which is to take a quarter of
/// its core. For a member behind a root, the leader has only a message to handle.
const PACKETS_PER_LINK: usize = 8;
const PACKETS_PER_MEMBER: usize = 2;
/// Waves closer than this only queue for the disks.
const WAVE_US: Micros = 400;
/// With ingest shards, so that a blob's time is not up before it is saved.
const SHARDED_WAVE_US: Micros = 4_000;
/// The log that may pile up behind a reactor that is given longer.
const TRIAL_BYTES_MAX: usize = 64 << 20;
const CLOSED_MAX: usize = 4096;
const REVIEW_US: Micros = 10_000;

#[derive(Default)]
pub struct Pace {
    /// The least time between two waves.
    pub gap_us: Micros,
    /// And the least that the slowest cell can keep up with.
    pub cells_us: Micros,
    pub has_room: bool,
    /// What a wave costs the slowest cell.
    pub work_us: Micros,
    /// The latest waves, and when each was closed.
    closed: VecDeque<(Wave, Micros)>,
    /// The last wave that each cell had released, when one of its runners last reported.
    reached: Vec<Wave>,
    /// When each cell was last seen to wait for a reactor that runs long, in itself or upstream.
    held_us: Vec<Micros>,
    reviewed_us: Micros,
    baselines_us: [Option<Micros>; 2],
    baseline_since_us: Micros,
}

/// Whether it waits for a reactor that runs long, or has given up on one.
pub fn is_held(runner: &RunnerReport) -> bool {
    runner.stuck.is_some() || runner.busy_us > ANSWER.base_us / 2
}

impl Pace {
    pub fn closed_us(&self) -> Option<Micros> {
        self.closed.back().map(|&(_, closed_us)| closed_us)
    }

    pub fn on_closed(&mut self, cx: &Context, wave: Wave) {
        if self.closed.len() == CLOSED_MAX {
            self.closed.pop_front();
        }
        self.closed.push_back((wave, cx.mono_us()));
    }

    /// For a new program, whose cells all start after this wave.
    pub fn restart(&mut self, cells: usize, wave: Wave) {
        (self.reached, self.has_room) = (vec![wave; cells], true);
        self.held_us.clear();
    }

    /// How long ago the wave after this one was closed, as far as this leader knows.
    pub fn lag_us(&self, cx: &Context, wave: Wave) -> Micros {
        let first = self.closed.front().map_or(0, |&(first, _)| first);
        self.closed.get((wave + 1).saturating_sub(first) as usize).map_or(0, |&(_, closed_us)| cx.since(closed_us))
    }

    /// The part of a runner's lag that is its own: a reactor that holds up every copy of a cell is no node's fault.
    pub fn own_lag_us(&self, cx: &Context, cell: CellId, wave: Wave) -> Micros {
        self.lag_us(cx, wave).min(cx.since(self.held_us.get(cell as usize).copied().unwrap_or(0)))
    }

    /// `unchecked_bytes` is the size of the log since the checkpoint.
    pub fn review(
        &mut self,
        cx: &Context,
        peers: &Peers,
        assignments: &[Vec<NodeId>],
        program: &Program,
        save_us: Micros,
        unchecked_bytes: usize,
    ) {
        if cx.since(self.reviewed_us) < REVIEW_US && self.gap_us > 0 {
            return;
        }
        self.reviewed_us = cx.mono_us();
        let (mut cells_us, mut work_us) = (0, 0);
        self.reached.resize(assignments.len(), 0);
        let is_on_trial = self.find_held_cells(cx, peers, assignments, program);
        for ((cell, assignments), reached) in (0..).zip(assignments).zip(&mut self.reached) {
            let runners = || assignments.iter().filter_map(|&node| peers.runner(node, cell));
            let Some(ahead) = runners().max_by_key(|runner| runner.wave) else { continue };
            // A slower twin is waited for a little, or it would fall behind for good and be no use in a failure.
            let needs_us = || runners().map(|runner| runner.turnaround_us * (10 + runner.backlog) / 8);
            let least_us = ahead.turnaround_us * (10 + ahead.backlog) / 8;
            let most_us = if ahead.is_paired { Micros::MAX } else { least_us * 3 / 2 };
            cells_us = cells_us.max(needs_us().max().unwrap_or(0).min(most_us));
            (work_us, *reached) = (work_us.max(ahead.work_us), runners().map(|it| it.released).fold(0, Wave::max));
        }
        let nodes = peers.up().count();
        let links = if cx.bus.tree.is_empty() { nodes } else { cx.bus.groups.largest() };
        let packets = (PACKETS_PER_LINK * links).max(PACKETS_PER_MEMBER * nodes);
        // Where a quorum is far away, up to half as many waves add little to the wait, and halve the packets.
        let packets_us = cx.packet_cost.of(packets);
        let messages_us =
            WAVE_US + (peers.near_us.saturating_mul(3) / 2).clamp(packets_us, 2 * packets_us).min(IDLE_WAVE_US);
        let queues_us = (save_us.saturating_sub(self.baseline_us(cx, save_us)) / 4).min(IDLE_WAVE_US);
        self.cells_us = cells_us.min(BEHIND.base_us);
        self.gap_us = cx
            .settings
            .fixed_tick_us
            .unwrap_or(self.cells_us.max(messages_us).max(queues_us))
            .max(if assignments.len() > program.cells.len() { SHARDED_WAVE_US } else { 1 });
        // Fewer writes would not help a reactor that is given longer, and the other signals need them.
        let lag_us = match is_on_trial && unchecked_bytes < TRIAL_BYTES_MAX {
            true => (0..).zip(&self.reached).map(|(cell, &wave)| self.own_lag_us(cx, cell, wave)).fold(0, Micros::max),
            false => self.lag_us(cx, self.released()),
        };
        (self.work_us, self.has_room) = (work_us, lag_us < BEHIND.base_us);
    }

    /// Returns whether a reactor has run out of time and has no verdict yet.
    fn find_held_cells(&mut self, cx: &Context, peers: &Peers, assignments: &[Vec<NodeId>], program: &Program) -> bool {
        self.held_us.resize(program.cells.len(), 0);
        let mut is_on_trial = false;
        for ((cell, part), nodes) in (0..).zip(&program.cells).zip(assignments) {
            let runners = || nodes.iter().filter_map(|&node| peers.runner(node, cell));
            let front = runners().map(|runner| runner.wave).max();
            let waits = front.is_some() && runners().filter(|it| Some(it.wave) == front).all(is_held);
            is_on_trial |= waits && runners().any(|runner| runner.stuck.is_some() || runner.is_patient);
            let upstream = part.upstream.iter().map(|&cell| self.held_us[cell as usize]);
            let own_us = if waits { cx.mono_us() } else { self.held_us[cell as usize] };
            self.held_us[cell as usize] = upstream.fold(own_us, Micros::max);
        }
        is_on_trial
    }

    /// The newest wave whose outputs can be had, and how long ago it was closed.
    pub fn output(&self, cx: &Context, saved: Wave) -> Option<(Wave, Micros)> {
        let wave = self.released().min(saved);
        let &(_, closed_us) = self.closed.get(wave.checked_sub(self.closed.front()?.0)? as usize)?;
        Some((wave, cx.since(closed_us)))
    }

    /// The last wave that all cells have released.
    pub fn released(&self) -> Wave {
        self.reached.iter().copied().min().unwrap_or(0)
    }

    /// A long path is not overload, so only what a save takes beyond its best counts.
    fn baseline_us(&mut self, cx: &Context, save_us: Micros) -> Micros {
        // The quickest save of two such spans stands for the cost of the path.
        if cx.since(self.baseline_since_us) > MEMORY_US {
            (self.baselines_us, self.baseline_since_us) = ([None, self.baselines_us[0]], cx.mono_us());
        }
        self.baselines_us[0] = Some(self.baselines_us[0].map_or(save_us, |least| least.min(save_us)));
        self.baselines_us.into_iter().flatten().min().unwrap_or(save_us)
    }
}
