//! A scenario: the cluster, its load and its faults, as a TOML file has them. Everything has a default.

mod draw;
mod fault;
mod limits;

pub use fault::{Action, Count, Fault, Target};
pub(crate) use fault::{node_name, node_named, zone_name};
pub(crate) use limits::SKEW_MS_MAX;

use crate::Error;
use crate::time::Micros;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use wavefront_core::{Settings, Usage};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// The seed to use when none is given, such as the one with which the scenario found a bug.
    pub seed: Option<u64>,
    pub nodes: usize,
    /// Nodes are dealt out over this many zones, named a, b and so on.
    pub zones: usize,
    /// When the traffic ends and no more faults strike. The run goes on until the cluster has come to rest.
    pub seconds: f64,
    pub graph: GraphPlan,
    pub traffic: TrafficPlan,
    pub clients: ClientMix,
    pub links: Links,
    pub machines: Machines,
    pub settings: Settings,
    pub bounds: Bounds,
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
    /// The cluster begins at the version of the release before, and the next release is this one.
    #[cfg(feature = "rehearsal")]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub begins_at_oldest_version: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GraphPlan {
    /// A graph file. Without it, the seed generates a graph of this shape and about this size.
    pub file: Option<PathBuf>,
    pub shape: Shape,
    pub reactors: usize,
    /// Of the key spaces of the shape `keyed`.
    pub retain_days: u32,
    /// Adds this many reactors that panic now and then.
    pub panicking: usize,
    /// Adds this many reactors with `per` and wake-ups, which fail or panic now and then for a key.
    pub failing_by_key: usize,
    /// Adds a reactor that loops for ever from each of these seconds on.
    pub hanging_at: Vec<f64>,
    /// Adds a reactor with `per` of which one key loops for ever from each of these seconds on.
    pub hanging_keys_at: Vec<f64>,
    /// Adds a reactor that gives another value on each node from each of these seconds on.
    pub differing_at: Vec<f64>,
    pub erring: Vec<Erring>,
    /// The node of this number has another build of the program than the others, which is blamed if it errs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rebuilt: Option<usize>,
    /// Adds a reactor whose state cannot be read back from each of these seconds on.
    pub unsavable_at: Vec<f64>,
    /// Adds reactors that take these multiples of `reactor_timeout_ms` over waves from before their process began.
    pub slow_replays: Vec<u64>,
    /// Adds this many reactors with keyed outputs.
    pub keyed: usize,
    /// Adds this many invoices, and this many latches, to the shapes `accounts` and `keyed`.
    pub invoices: usize,
    pub latches: usize,
    /// Adds up to this many formulas and models to a generated graph, as prices and as levels.
    pub formulas: usize,
    /// Those prices may fail, which tests amounts that wait.
    pub failing_prices: bool,
    /// Some calendars of a generated graph get a `day_from`, and quarters.
    pub gas_days: bool,
    /// The key spaces of a generated graph get names, for which the writers race.
    pub names: bool,
    /// The size at which tables cut their chunks, in place of the real one.
    pub chunk_bytes: Option<usize>,
    /// An operator applies these in turn, with leave to drop whatever state they drop.
    pub changes: Vec<GraphChange>,
    /// Before the first of those, the operator may try a dated change that must be refused.
    pub refused_changes: bool,
}

/// A reactor of which some runners give another value from a given second on, all the same one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Erring {
    pub at: f64,
    /// Those on the node of this number do.
    pub node: Option<usize>,
    /// So do those that run the wave of that second this much later.
    pub late_ms: Option<u64>,
    /// And those that run it sooner than this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub within_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GraphChange {
    pub at: f64,
    /// The next graph. Without it, the seed adds, removes, replaces, rewires and retunes a few signals.
    pub file: Option<PathBuf>,
    /// The second of the run from which it holds. One before the start is negative.
    pub from: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrafficPlan {
    /// A traffic file.
    pub file: Option<PathBuf>,
    /// The traffic that goes with a generated graph. With neither, the other fields describe traffic to all sources.
    pub weather: Option<Weather>,
    pub updates_per_s: f64,
    /// Updates in a batch.
    pub batch: usize,
    pub writers: usize,
    /// Of each source, or of each key space.
    pub keys: u64,
    pub storm: Option<Storm>,
    /// The share of updates that have a reading time, a huge key or an extreme value.
    pub odd: f64,
    /// The share of updates that are readings: on time, late, early, repeated or revised.
    pub dated: f64,
    /// The share of those that are intervals. If there are any, some readings are withdrawn too.
    pub intervals: f64,
    /// The share of a meter's readings which say that it was taken out. A generated graph then knows `no_meter`.
    pub exchanges: f64,
    /// The share of readings that are estimates. A run that begins at the oldest version has none.
    pub estimates: f64,
    /// With any, the readings begin 100 days ago, and catch up by so many days in each second.
    pub days_per_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// All standard kinds, wired at random.
    Mesh,
    Chain,
    /// The kinds that go by the time of a reading, with all sorts of prices, wired at random.
    Metering,
    /// Meters, prices and statements in which every wiring has a right answer, also after a drawn change.
    Accounts,
    /// Meters by key, with their plans, bills, statements and groups, and whatever else keys can have.
    Keyed,
    /// Halvard Grid, which has 6,000 reactors at its real size.
    Halvard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Weather {
    Calm,
    /// Five times the updates.
    Storm,
    /// Calm, storm and calm, for a third of the time each.
    Day,
}

/// A time of heavier traffic, in seconds from the traffic's start.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Storm {
    pub at: f64,
    #[serde(rename = "for")]
    pub lasts: f64,
    pub times: f64,
}

/// There is always one sink that follows the traffic's sinks from the first wave. The others choose signals by chance.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientMix {
    pub sinks: usize,
    /// Sinks that start again now and then, from far back or from a snapshot.
    pub rewinding: usize,
    /// Sinks whose position the cluster keeps.
    pub named: usize,
    /// The longest pause before a named sink next commits, or starts again.
    pub commit_s: f64,
    /// Further sinks of all these kinds, which begin on one node and want few signals. Reads then come in crowds too.
    pub crowd: usize,
    /// Reads, repeats of old batches, and batches with a wrong `seq`.
    pub visits_per_s: f64,
    /// The share of those that come with a scan of all keys, in a graph with key spaces.
    pub scans: f64,
    /// The share of their series that are of a level.
    pub levels: f64,
    /// The share of writers that have many batches in flight. The others have one, as over HTTP.
    pub pipelined: f64,
    /// The share of clients that start at the leader.
    pub at_leader: f64,
    pub delay_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Links {
    /// Each pair of nodes has a fixed one-way delay from this range.
    pub delay_ms: [f64; 2],
    /// The round trips from each zone to the zones after it. They take the place of `delay_ms` between those zones.
    pub zone_round_trips_ms: Vec<Vec<f64>>,
    pub jitter_ms: f64,
    /// The share of all packets that is lost, and that TCP sends again. The promises still apply.
    pub loss: f64,
    /// What each machine can send.
    pub mbit_s: u64,
    /// Whether a link's first packet waits for a dial, and its window starts at ten packets and doubles in each round trip.
    pub tcp_start: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Machines {
    /// The node's own thread, its jobs and the network stack share them.
    pub cores: usize,
    /// What it costs a core to send or receive a packet, and each byte of it.
    pub packet_us: u32,
    pub byte_ns: u32,
    /// What a new connection costs each of its ends.
    pub dial_us: u32,
    /// The nodes' own threads all share this many cores.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host_cores: Option<usize>,
    /// Each machine stands still once in this many seconds, for a time from this range, as a virtual one does.
    pub stall_every_s: f64,
    pub stall_ms: [f64; 2],
    /// About what a reactor with `per` takes for each key that it changes.
    pub key_us: u32,
    /// Each disk operation takes a time from this range, and more for its size.
    pub sync_ms: [f64; 2],
    pub disk_mb_s: u64,
    /// What writing a fragment of a stripe takes beside a sync, as if it were much larger.
    pub file_ms: f64,
    /// Each disk's size is from this range. Without it, disks have no limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_kb: Option<[u64; 2]>,
    /// Otherwise a disk is doubled when the log since the last checkpoint takes half of it.
    pub fixed_disks: bool,
    /// The share of reads from a cache of pages on disk that fail, or give damaged bytes.
    pub page_faults: f64,
    /// How long a node's own thread is busy once it has won an election.
    pub takeover_ms: u64,
    /// Each clock is off, and runs fast or slow, by up to this much.
    pub skew_ms: u32,
    pub drift_ppm: u32,
}

/// The most that a node's status may report.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bounds {
    pub log_bytes: usize,
    pub queued_bytes: usize,
    /// Beyond the setting `history_memory_bytes`: runners keep what they sent since the last checkpoint.
    pub extra_history_bytes: usize,
    pub disk_bytes: u64,
    /// From the making of the first writer's batches until the first sink holds them: p99, and the longest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_writer_ms: Option<[u32; 2]>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: None,
            nodes: 5,
            zones: 3,
            seconds: 30.0,
            graph: GraphPlan::default(),
            traffic: TrafficPlan::default(),
            clients: ClientMix::default(),
            links: Links::default(),
            machines: Machines::default(),
            settings: Settings::default(),
            bounds: Bounds::default(),
            faults: Vec::new(),
            #[cfg(feature = "rehearsal")]
            begins_at_oldest_version: false,
        }
    }
}

impl Default for GraphPlan {
    fn default() -> Self {
        Self {
            file: None,
            shape: Shape::Mesh,
            reactors: 100,
            retain_days: 3,
            panicking: 0,
            failing_by_key: 0,
            hanging_at: Vec::new(),
            hanging_keys_at: Vec::new(),
            differing_at: Vec::new(),
            erring: Vec::new(),
            rebuilt: None,
            unsavable_at: Vec::new(),
            slow_replays: Vec::new(),
            keyed: 0,
            invoices: 0,
            latches: 0,
            formulas: 0,
            failing_prices: false,
            gas_days: false,
            names: false,
            chunk_bytes: None,
            changes: Vec::new(),
            refused_changes: false,
        }
    }
}

impl Default for TrafficPlan {
    fn default() -> Self {
        Self {
            file: None,
            weather: None,
            updates_per_s: 1_000.0,
            batch: 50,
            writers: 4,
            keys: 3,
            storm: None,
            odd: 0.0,
            dated: 0.0,
            intervals: 0.0,
            exchanges: 0.0,
            estimates: 0.0,
            days_per_s: 0.0,
        }
    }
}

impl Default for ClientMix {
    fn default() -> Self {
        Self {
            sinks: 1,
            rewinding: 0,
            named: 0,
            commit_s: 8.0,
            crowd: 0,
            visits_per_s: 1.0,
            scans: 0.0,
            levels: 0.0,
            pipelined: 1.0,
            at_leader: 0.5,
            delay_ms: 0.1,
        }
    }
}

impl Default for Links {
    fn default() -> Self {
        Self {
            delay_ms: [0.1, 0.5],
            zone_round_trips_ms: vec![],
            jitter_ms: 0.05,
            loss: 0.0,
            mbit_s: 10_000,
            tcp_start: false,
        }
    }
}

impl Default for Machines {
    fn default() -> Self {
        Self {
            cores: 2,
            packet_us: 3,
            byte_ns: 0,
            dial_us: 0,
            host_cores: None,
            stall_every_s: 2.0,
            stall_ms: [0.0, 0.0],
            key_us: 0,
            sync_ms: [0.4, 1.0],
            disk_mb_s: 500,
            disk_kb: None,
            fixed_disks: false,
            page_faults: 0.0,
            takeover_ms: 0,
            file_ms: 0.0,
            skew_ms: 20,
            drift_ppm: 50,
        }
    }
}

impl Machines {
    pub(crate) fn key_work(&self, key_bytes: u64) -> Micros {
        /// A key and an int, as they are packed.
        const BYTES_PER_KEY: u64 = 5;
        key_bytes / BYTES_PER_KEY * Micros::from(self.key_us)
    }

    pub(crate) fn packet_work(&self, bytes: usize) -> Micros {
        Micros::from(self.packet_us) + bytes as u64 * u64::from(self.byte_ns) / 1_000
    }
}

impl Default for Bounds {
    fn default() -> Self {
        Self {
            log_bytes: 256 << 20,
            queued_bytes: 128 << 20,
            extra_history_bytes: 64 << 20,
            disk_bytes: 9 << 30,
            first_writer_ms: None,
        }
    }
}

impl Bounds {
    pub(crate) fn check(&self, settings: &Settings, usage: &Usage) -> Result<(), String> {
        let history_bytes = settings.history_memory_bytes.saturating_add(self.extra_history_bytes);
        let accounts = [
            ("log", usage.log_bytes as u64, self.log_bytes as u64),
            ("queues", usage.queued_bytes as u64, self.queued_bytes as u64),
            ("history", usage.history_bytes as u64, history_bytes as u64),
            ("disk", usage.disk_bytes, self.disk_bytes),
        ];
        match accounts.into_iter().find(|(_, used, bound)| used > bound) {
            Some((what, used, bound)) => Err(format!("{used} bytes of {what}, over the bound of {bound}")),
            None => Ok(()),
        }
    }
}

impl Scenario {
    /// Files that the scenario names are taken to lie relative to it.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let in_file = |cause: String| Error::Scenario(format!("{}: {cause}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| in_file(error.to_string()))?;
        let mut scenario = Self::from_toml(&text).map_err(|error| in_file(error.to_string()))?;
        let changes = scenario.graph.changes.iter_mut().map(|change| &mut change.file);
        for file in changes.chain([&mut scenario.graph.file, &mut scenario.traffic.file]).flatten() {
            let relative = path.with_file_name(&file);
            *file = std::path::absolute(&relative).unwrap_or(relative);
        }
        Ok(scenario)
    }

    pub fn from_toml(text: &str) -> Result<Self, Error> {
        let scenario: Self = toml::from_str(text).map_err(|error| Error::Scenario(error.to_string()))?;
        scenario.check().map(|()| scenario)
    }

    /// Leaves out what has its default value.
    pub fn to_toml(&self) -> Result<String, Error> {
        fn prune(table: &mut toml::Table, defaults: &toml::Table) {
            table.retain(|key, value| match (value, defaults.get(key)) {
                (toml::Value::Table(inner), Some(toml::Value::Table(defaults))) => {
                    prune(inner, defaults);
                    !inner.is_empty()
                }
                (value, default) => Some(&*value) != default,
            });
        }
        let unwritable = |error: toml::ser::Error| Error::Scenario(format!("the scenario has no TOML form: {error}"));
        let mut table = toml::Table::try_from(self).map_err(unwritable)?;
        prune(&mut table, &toml::Table::try_from(Self::default()).map_err(unwritable)?);
        toml::to_string(&table).map_err(unwritable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drawn_scenarios_are_valid_and_survive_their_file_form() {
        for seed in 0..500 {
            let scenario = Scenario::draw(seed, None, None);
            assert_eq!(Scenario::from_toml(&scenario.to_toml().unwrap()).unwrap(), scenario, "seed {seed}");
        }
    }

    #[test]
    fn seeds_draw_every_fault() {
        let faults: Vec<Fault> = (0..500).flat_map(|seed| Scenario::draw(seed, None, None).faults).collect();
        for action in Action::ALL {
            assert!(faults.iter().any(|fault| fault.action == action), "{action} is never drawn");
        }
    }

    #[test]
    fn a_longer_run_repeats_no_fault_more_often() {
        let Scenario { seconds, faults, .. } = Scenario::draw(25_340_389, None, None);
        let repeats: Vec<f64> = faults.iter().filter_map(|fault| Some((seconds - fault.at) / fault.every?)).collect();
        assert_eq!((seconds, repeats.len()), (90.0, 1));
        assert!((300.0..400.0).contains(&repeats[0]), "{repeats:?}");
    }

    #[test]
    fn mistakes_are_refused_by_name() {
        for (text, cause) in [
            ("nodes = 0", "nodes"),
            ("node = 3", "unknown field `node`"),
            ("seconds = nan", "seconds"),
            ("links.delay_ms = [5, 1]", "delay_ms"),
            ("fault = [{at = 1, do = 'explode'}]", "unknown variant `explode`"),
            ("fault = [{at = 1, do = 'kill', nodes = 'boss'}]", "\"boss\" names no nodes"),
            ("fault = [{at = 1, do = 'kill', nodes = 'n5'}]", "n5"),
            ("fault = [{at = 1, do = 'kill', nodes = 'zone d'}]", "zone d"),
            ("fault = [{at = 1, do = 'kill', nodes = 'trigger'}]", "`on`"),
            ("fault = [{at = 1, do = 'kill', every = 0}]", "every"),
            ("fault = [{at = 31, do = 'kill'}]", "at"),
            ("fault = [{at = 1, do = 'lossy', by = 2}]", "by"),
        ] {
            let error = Scenario::from_toml(text).unwrap_err().to_string();
            assert!(error.contains(cause), "{text}: {error}");
        }
    }
}
