//! Draws a scenario from a seed.
//!
//! Each seed switches on only a few kinds of fault, and crowds them around a few moments. That reaches deeper than an
//! even mix of everything, in which the cluster would be down most of the time.
//!
//! A failure that takes several things at once, in the right order, is too rare by chance. It gets a *pattern*: a
//! function in a file of its own under `draw/`, and a line in [`PATTERNS`].

mod billing;
mod changes;
mod clocks;
mod cuts;
mod disks;
mod hardware;
mod history;
mod keys;
mod lanes;
mod old_copies;
mod pages;
mod reactors;
mod readers;
mod readings;
mod stripes;
mod tables;

use super::{
    Action, ClientMix, Count, Fault, GraphChange, GraphPlan, Links, Machines, Scenario, Shape, Storm, Target,
    TrafficPlan,
};
use crate::random::{Random, stream};
use rand::Rng;
use rand::seq::IndexedRandom;
use wavefront_core::Settings;

const SECONDS: f64 = 30.0;
/// Batches a second times nodes, on average. It keeps the cost of a seed about the same at every size.
const LOAD: f64 = 60.0;
/// Moments at which a fault is most likely to find a bug.
const TRIGGERS: [&str; 4] = ["roster_changed", "checkpoint_started", "campaign", "elected"];
/// The leader begins to hold waves for a change of the graph, and sends the new graph's first block.
const CHANGE_TRIGGERS: [&str; 3] = ["change_started", "graph_changed", "graph_changed"];

/// A cluster of this many small machines costs as much as a hundred others, so it is rare.
const HALVARD_NODES: usize = 150;
const SEEDS_PER_HALVARD: u32 = 4_000;

/// Few other clusters are large enough to spare nodes for the live path.
const WITH_NODES_APART: std::ops::Range<u64> = 400_000_000..500_000_000;
const NODES_TO_SPARE: usize = 12;

const FAULTS_MIN: usize = 3;

/// Each of these seeds gets the pattern of that name, so that a sweep can keep to it.
const SURE_SEEDS: [(&str, std::ops::Range<u64>); 6] = [
    (NODES_APART, WITH_NODES_APART),
    (FORMULAS, 500_000_000..600_000_000),
    (LOANS, 600_000_000..700_000_000),
    (SLEWS, 700_000_000..800_000_000),
    (STRIPES, 800_000_000..900_000_000),
    (KEYS, 900_000_000..1_000_000_000),
];
const FORMULAS: &str = "formulas";
const KEYS: &str = "graph with keys";
const LOANS: &str = "lent writers";
const NODES_APART: &str = "live nodes that run nothing else";
const SLEWS: &str = "slewing clocks";
const STRIPES: &str = "stripes of many days";

/// Adds faults to a drawn scenario, or changes it in any other way.
type Pattern = fn(&mut Draw, &mut Scenario);

/// Each pattern's name, and the percentage of seeds that get it. The name seeds its draws, so a new pattern leaves the
/// scenarios of all other seeds as they were.
const PATTERNS: &[(&str, u32, Pattern)] = &[
    ("small machines", 25, hardware::small_machines),
    ("sites", 15, hardware::sites),
    ("room for dead machines", 30, old_copies::with_room_for_dead_machines),
    ("unheard rival", 15, old_copies::behind_an_unheard_rival),
    ("old copies of a small roster", 15, old_copies::into_a_small_roster),
    ("old copies beside laggards", 24, old_copies::beside_laggards),
    ("old images of whole machines", 40, old_copies::of_whole_machines),
    ("cut between two sets", 20, cuts::between_two_sets),
    ("cut of single links", 15, cuts::of_single_links),
    ("cut but for one link", 5, cuts::but_for_one_link),
    ("cut from the leader", 10, cuts::from_the_leader),
    ("small disks", 8, disks::small),
    ("states in many blobs", 40, disks::with_states_in_many_blobs),
    ("heavy cells", 15, changes::with_heavy_cells),
    ("many writers", 15, changes::with_many_writers),
    ("disks lost in turn under old blobs", 4, disks::lost_in_turn_under_old_blobs),
    ("wrong clocks at the founding", 6, clocks::at_the_founding),
    ("wrong clocks across a restart", 5, clocks::across_a_restart),
    ("reactors that differ", 10, reactors::that_differ),
    ("reactors that cannot be saved", 5, reactors::that_cannot_be_saved),
    ("reactors that replay slowly", 6, reactors::that_replay_slowly),
    ("all outputs compared", 5, reactors::all_compared),
    ("default time-outs where they run out", 100, reactors::with_the_default_timeout),
    ("few bookmarks", 30, history::few_bookmarks),
    ("readings", 25, readings::in_any_order),
    ("intervals and dated changes", 15, readings::with_intervals_and_dated_changes),
    ("tiny chunks", 35, tables::in_tiny_chunks),
    ("pages of many readings", 8, pages::of_many_readings),
    ("tiny page caches", 70, pages::in_tiny_faulty_caches),
    ("crowd", 15, readers::in_a_crowd),
    ("keyed outputs", 25, tables::with_keyed_outputs),
    (KEYS, 8, keys::in_a_keyed_graph),
    ("tiny stripes", 80, stripes::tiny),
    (STRIPES, 10, stripes::of_many_days),
    ("reactors that err on one node", 8, reactors::that_err_on_one_node),
    ("two runners for compared cells", 10, reactors::on_two_runners),
    (SLEWS, 0, clocks::that_slew),
    ("invoices", 40, billing::with_invoices),
    ("latches", 25, billing::with_latches),
    ("exchanges", 30, billing::with_exchanges),
    ("scans", 50, keys::with_scans),
    ("series of levels", 50, keys::with_levels),
    ("keys that hang", 20, keys::that_hang),
    ("changes that are refused", 25, changes::that_are_refused),
    ("reactors that differ beside drains", 15, reactors::that_differ_beside_drains),
    ("estimates", 50, billing::with_estimates),
    ("names", 50, keys::with_names),
    (FORMULAS, 0, billing::with_formulas),
    ("live nodes", 12, hardware::with_live_nodes),
    (LOANS, 20, lanes::with_lent_writers),
    (NODES_APART, 0, hardware::with_nodes_apart),
];

struct Draw(Random);

/// Others may wait in vain for their trigger, find no such node, or be spared as unfair.
fn is_sure_to_strike(fault: &Fault, nodes: usize) -> bool {
    let is_for_nobody = nodes < 3 && fault.count == Some(Count::Minority);
    let may_be_spared =
        is_for_nobody || fault.action.loses_disk() || matches!(fault.action, Action::Drain | Action::Vouch);
    fault.on.is_none()
        && !may_be_spared
        && !matches!(fault.nodes, Target::Follower | Target::Zone(_) | Target::Unharmed)
}

impl Scenario {
    pub(crate) fn draw(seed: u64, nodes: Option<usize>, seconds: Option<f64>) -> Self {
        let mut draw = Draw(stream(seed, "scenario", 0));
        let is_halvards = stream(seed, "size", 0).random_ratio(1, SEEDS_PER_HALVARD);
        let more = if WITH_NODES_APART.contains(&seed) { NODES_TO_SPARE } else { 0 };
        let nodes = nodes.or(is_halvards.then_some(HALVARD_NODES)).unwrap_or(draw.nodes() + more);
        let seconds = seconds.unwrap_or(SECONDS);
        let zones = draw.pick(&[1, 2, 3, 3, 3, 5]);
        let mut scenario = Self {
            nodes,
            zones,
            seconds,
            graph: draw.graph(nodes, seconds),
            traffic: draw.traffic(nodes, seconds),
            clients: draw.clients(),
            links: draw.links(),
            machines: draw.machines(),
            settings: draw.settings(),
            faults: draw.faults(nodes, zones, seconds),
            ..Self::default()
        };
        draw.strike_at_changes(&mut scenario);
        draw.as_if_large(&mut scenario.settings);
        draw.strand_a_head(&mut scenario);
        for &(name, percent, pattern) in PATTERNS {
            let mut draw = Draw(stream(seed, name, 0));
            if draw.percent(percent) || SURE_SEEDS.iter().any(|(sure, seeds)| name == *sure && seeds.contains(&seed)) {
                pattern(&mut draw, &mut scenario);
            }
        }
        if nodes >= HALVARD_NODES {
            hardware::small_machines(&mut draw, &mut scenario);
        }
        scenario.faults.retain(|fault| fault.at <= seconds);
        // Each start reads the ever longer log, so the cost of a run grows by the square of a fault's repeats.
        // A run that was made longer gets no more of them.
        for fault in scenario.faults.iter_mut().filter(|fault| fault.every.is_some()) {
            fault.at += (scenario.seconds - seconds).max(0.0);
        }
        scenario.faults.sort_by(|a, b| a.at.total_cmp(&b.at));
        scenario
    }
}

impl Draw {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.0).expect("there are choices").clone()
    }

    fn percent(&mut self, chance: u32) -> bool {
        self.0.random_ratio(chance, 100)
    }

    /// To three decimal places, which read well in a file.
    fn between(&mut self, least: f64, most: f64) -> f64 {
        self.0.random_range((least * 1e3) as u64..=(most * 1e3) as u64) as f64 / 1e3
    }

    /// A time at which the cluster has formed, and which leaves it some traffic to show how it copes.
    fn moment(&mut self, scenario: &Scenario) -> f64 {
        self.between(0.05 * scenario.seconds, 0.8 * scenario.seconds)
    }

    /// So many of the first nodes, in any order.
    fn some_nodes(&mut self, scenario: &Scenario, count: usize) -> Vec<usize> {
        rand::seq::index::sample(&mut self.0, scenario.nodes, count).into_vec()
    }

    fn nodes(&mut self) -> usize {
        match self.0.random_range(0..1_000) {
            0..3 => self.0.random_range(31..=70),
            3..50 => self.0.random_range(10..=30),
            50..450 => self.0.random_range(1..=9),
            _ => self.pick(&[3, 3, 3, 4, 5, 5, 5, 7]),
        }
    }

    fn graph(&mut self, nodes: usize, seconds: f64) -> GraphPlan {
        // Only a large graph has checkpoints that take several waves to save.
        let is_large = self.percent(4);
        let (shape, reactors) = (self.pick(&[Shape::Mesh, Shape::Mesh, Shape::Mesh, Shape::Chain]), 20 + 6 * nodes);
        GraphPlan {
            file: None,
            shape: if is_large { Shape::Halvard } else { shape },
            reactors: if is_large { 600 } else { self.0.random_range(1..=reactors) },
            panicking: if self.percent(15) { self.0.random_range(1..=2) } else { 0 },
            hanging_at: self.percent(5).then(|| self.between(0.1 * seconds, 0.9 * seconds)).into_iter().collect(),
            changes: self.changes(seconds),
            ..GraphPlan::default()
        }
    }

    fn changes(&mut self, seconds: f64) -> Vec<GraphChange> {
        let count = self.pick(&[0, 0, 0, 0, 1, 3]);
        let mut times: Vec<f64> = (0..count).map(|_| self.between(0.05 * seconds, 0.9 * seconds)).collect();
        times.sort_by(f64::total_cmp);
        times.into_iter().map(|at| GraphChange { at, file: None, from: None }).collect()
    }

    fn traffic(&mut self, nodes: usize, seconds: f64) -> TrafficPlan {
        let batch = self.pick(&[1, 2, 5, 10, 30]);
        let batches_per_s = (LOAD * self.between(0.3, 1.7) / nodes.max(3) as f64).max(2.0).round();
        let storm =
            Storm { at: self.between(0.0, seconds), lasts: self.between(0.2, 2.0), times: self.pick(&[5.0, 20.0]) };
        TrafficPlan {
            keys: 3,
            file: None,
            weather: None,
            updates_per_s: batches_per_s * batch as f64,
            batch,
            writers: self.0.random_range(1..=5),
            storm: self.percent(40).then_some(storm),
            odd: self.pick(&[0.0, 0.0, 0.0, 0.01, 0.2]),
            dated: 0.0,
            intervals: 0.0,
            exchanges: 0.0,
            estimates: 0.0,
            days_per_s: 0.0,
        }
    }

    fn clients(&mut self) -> ClientMix {
        ClientMix {
            sinks: self.0.random_range(0..=2),
            rewinding: self.percent(40).into(),
            named: self.percent(30).into(),
            crowd: 0,
            visits_per_s: self.pick(&[0.0, 1.0, 4.0]),
            pipelined: self.pick(&[0.0, 0.5, 1.0]),
            at_leader: self.pick(&[0.0, 0.5]),
            delay_ms: self.pick(&[0.1, 0.1, 5.0]),
            ..ClientMix::default()
        }
    }

    fn links(&mut self) -> Links {
        Links {
            delay_ms: self.pick(&[[0.02, 0.1], [0.1, 0.5], [0.5, 5.0], [1.0, 50.0]]),
            zone_round_trips_ms: vec![],
            jitter_ms: self.pick(&[0.0, 0.05, 1.0, 5.0]),
            loss: self.pick(&[0.0, 0.0, 0.0, 0.0, 0.0005, 0.003]),
            mbit_s: self.pick(&[100, 10_000]),
            tcp_start: false,
        }
    }

    fn machines(&mut self) -> Machines {
        Machines {
            cores: self.pick(&[1, 2, 4]),
            sync_ms: self.pick(&[[0.05, 0.1], [0.4, 1.0], [0.4, 1.0], [2.0, 25.0]]),
            disk_mb_s: self.pick(&[50, 500]),
            disk_kb: None,
            fixed_disks: false,
            takeover_ms: 0,
            skew_ms: self.pick(&[0, 20, 300]),
            drift_ppm: self.pick(&[0, 50, 1_000]),
            ..Machines::default()
        }
    }

    fn settings(&mut self) -> Settings {
        let default = Settings::default();
        Settings {
            runners: self.pick(&[2, 2, 2, 2, 1, 3]),
            paired_lanes: self.percent(25),
            speculate: self.percent(80),
            ingest_shards: self.pick(&[None, None, None, Some(1), Some(2), Some(5)]),
            relay_from_nodes: self.pick(&[default.relay_from_nodes, 1]),
            fixed_tick_us: self.percent(5).then_some(50_000),
            history_s: self.pick(&[default.history_s, default.history_s, 5, 12]),
            history_memory_bytes: self.pick(&[default.history_memory_bytes, 64 << 10, 4 << 10]),
            segment_bytes: self.pick(&[default.segment_bytes, 64 << 10, 4 << 10]),
            evict_after_s: self.pick(&[default.evict_after_s, default.evict_after_s, 3, 8]),
            reactor_timeout_ms: self.pick(&[3_000, default.reactor_timeout_ms]),
            ..default
        }
    }

    /// Takes a small cluster down the paths that otherwise need hundreds of nodes, or megabytes of writes.
    fn as_if_large(&mut self, settings: &mut Settings) {
        if self.percent(if settings.relay_from_nodes == 1 { 40 } else { 5 }) {
            settings.patient_from_nodes = 0;
        }
        if self.percent(20) {
            settings.queue_bytes = self.pick(&[0, 256, 2 << 10]);
        }
        if self.percent(15) {
            settings.bulky_block_bytes = self.pick(&[1, 200]);
        }
        if self.percent(20) {
            settings.large_state_bytes = self.pick(&[64, 512]);
        }
    }

    /// A node that may be a head reaches only the founder, and then loses its disk with the parcels that only it has.
    fn strand_a_head(&mut self, scenario: &mut Scenario) {
        if scenario.settings.ingest_shards.is_none() || scenario.nodes < 4 || !self.percent(15) {
            return;
        }
        let (head, at) = (self.0.random_range(1..scenario.nodes), self.between(0.03, 0.3) * scenario.seconds);
        let from = Some(Target::Named((1..scenario.nodes).filter(|&node| node != head).collect()));
        let fault = |at, action, lasts| Fault::new(at, action, Target::Named(vec![head])).lasting(lasts);
        let lasts = self.between(0.05, 0.3);
        scenario.faults.push(Fault { from, ..fault(at, Action::Partition, lasts + 0.01) });
        scenario.faults.push(fault(at + lasts, Action::Wipe, self.between(0.0, 1.0)));
    }

    /// Changes of the graph set off faults, which a draw by the clock would hardly ever place within their few milliseconds.
    fn strike_at_changes(&mut self, scenario: &mut Scenario) {
        use Action::{DiskStall, Kill, Partition, Pause, PowerLoss, Reset, Rollback, Wipe};
        for change in &scenario.graph.changes {
            for _ in 0..self.pick(&[0, 1, 1, 2]) {
                let action =
                    self.pick(&[Kill, PowerLoss, PowerLoss, Wipe, Rollback, Partition, Reset, Pause, DiskStall]);
                let on = Some(self.pick(&CHANGE_TRIGGERS));
                scenario.faults.push(self.fault_on(on, change.at, action, scenario.zones));
            }
        }
    }

    fn faults(&mut self, nodes: usize, zones: usize, seconds: f64) -> Vec<Fault> {
        let mut actions: Vec<Action> = (0..self.0.random_range(1..=6)).map(|_| self.pick(&Action::ALL)).collect();
        // Restarts are where a log protocol is most delicate, and they are what sets off the triggers.
        actions.push(self.pick(&[Action::Kill, Action::PowerLoss, Action::Wipe, Action::Rollback, Action::Partition]));
        let mut faults = Vec::new();
        for _ in 0..self.0.random_range(3..=6) {
            let mut at = self.between(0.03 * seconds, 0.9 * seconds);
            if self.percent(25) {
                faults.extend(self.ambush(at));
                continue;
            }
            for _ in 0..self.pick(&[1, 1, 2, 3]) {
                let action = self.pick(&actions);
                faults.push(self.fault(at, action, zones));
                let gap_max = self.pick(&[0.005, 0.3, 2.0]);
                at = self.between(at, at + gap_max);
            }
        }
        if self.percent(4) {
            let (action, at) =
                (self.pick(&[Action::Wipe, Action::Destroy]), self.between(0.6 * seconds, 0.9 * seconds));
            let count = Some(Count::Majority);
            faults.push(Fault { count, beyond_minority: true, ..self.fault(at, action, zones) });
        }
        faults.retain(|fault| fault.at <= seconds);
        for _ in faults.iter().filter(|fault| is_sure_to_strike(fault, nodes)).count()..FAULTS_MIN {
            let action = self.pick(&[Action::Kill, Action::PowerLoss, Action::Pause, Action::Partition]);
            let at = self.between(0.05 * seconds, 0.9 * seconds);
            faults.push(Fault::new(at, action, Target::Any).lasting(self.between(0.05, 3.0)));
        }
        faults
    }

    /// Some nodes fall behind, and then the others fail: the moment at which the fewest copies of a wave are left.
    fn ambush(&mut self, at: f64) -> Vec<Fault> {
        let lag = self.pick(&[Action::Partition, Action::Deafen, Action::Pause, Action::DiskStall, Action::DiskStall]);
        let strike_at = self.between(at + 0.05, at + 0.6);
        let lasts = self.between(strike_at - at + 0.002, strike_at - at + 0.02);
        let fault = |at, action, nodes, count, lasts| Fault { count, ..Fault::new(at, action, nodes).lasting(lasts) };
        let laggards =
            if lag == Action::DiskStall { self.pick(&[Count::Minority, Count::Majority]) } else { Count::Minority };
        let mut faults = vec![fault(at, lag, Target::Follower, Some(laggards), lasts)];
        if self.percent(75) {
            let loss = self.pick(&[Action::Wipe, Action::Rollback, Action::Rollback, Action::Replace]);
            let longest = self.pick(&[0.1, 3.0]);
            faults.push(fault(strike_at, loss, Target::Unharmed, Some(Count::Minority), self.between(0.0, longest)));
        }
        // What is left goes away too, for longer than those that lost their disks.
        let (nodes, count) = self.pick(&[(Target::All, None), (Target::Unharmed, Some(Count::Minority))]);
        if faults.len() == 1 || self.percent(50) {
            faults.push(fault(strike_at, Action::PowerLoss, nodes, count, self.between(0.1, 2.0)));
        }
        faults
    }

    fn fault(&mut self, at: f64, action: Action, zones: usize) -> Fault {
        let on = self.percent(20).then(|| self.pick(&TRIGGERS));
        self.fault_on(on, at, action, zones)
    }

    fn fault_on(&mut self, on: Option<&str>, at: f64, action: Action, zones: usize) -> Fault {
        let zone = Target::Zone(self.0.random_range(0..zones));
        let nodes = match self.0.random_range(0..20) {
            0..10 if on.is_some() => Target::Trigger,
            0 => Target::All,
            1 => zone,
            _ => self.pick(&[
                Target::Leader,
                Target::Leader,
                Target::Keepers,
                Target::Busiest,
                Target::Follower,
                Target::Any,
            ]),
        };
        let count = match self.0.random_range(0..10) {
            _ if matches!(nodes, Target::All | Target::Zone(_)) => None,
            0..4 => Some(Count::Minority),
            4 => Some(Count::Majority),
            5 => Some(Count::Exactly(2)),
            _ => (nodes == Target::Keepers).then_some(Count::Minority),
        };
        let from = (action.is_network() && self.percent(30))
            .then(|| self.pick(&[Target::Any, Target::Leader, Target::Busiest]));
        let longest = self.pick(&[0.05, 0.5, 3.0, 3.0, 10.0]);
        let is_small = nodes != Target::All && count != Some(Count::Majority);
        let for_good = action.is_instant() || (is_small && self.percent(7));
        let by = match action {
            Action::Slow => Some(self.pick(&[10.0, 300.0, 10_000.0])),
            Action::Lossy => Some(self.pick(&[0.02, 0.2, 0.7])),
            Action::ClockJump => Some(self.pick(&[86_400.0, -86_400.0, 3.0, -3.0])),
            _ => None,
        };
        let lasts = (!for_good).then(|| self.between(0.0, longest));
        let count = if action == Action::Join { Some(Count::Exactly(self.0.random_range(1..=3))) } else { count };
        Fault { on: on.map(String::from), count, from, lasts, by, ..Fault::new(at, action, nodes) }
    }
}
