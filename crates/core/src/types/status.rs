//! A node's account of itself and the cluster.

use super::Wave;
use super::evicted::Evicted;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    /// Tells this node from another of its name.
    #[serde(default)]
    pub id: String,
    /// Whether this node can take writes and serve frames now.
    pub ready: bool,
    #[serde(default)]
    pub health: Health,
    /// Why it is not healthy, in words for an operator, the worst first.
    #[serde(default)]
    pub problems: Vec<String>,
    /// Why it is not ready.
    pub waiting_for: Option<String>,
    /// Why all writes are refused, which `problems` tells.
    #[serde(skip)]
    pub refusal_of_writes: Option<super::Refusal>,
    /// Those of `problems` that no other field shows. They name no signal or sink.
    #[serde(skip)]
    pub notices: Vec<String>,
    /// Who answered, if this node's last bid to lead found too few that count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stall: Option<Stall>,
    pub leader: Option<String>,
    /// The version in which the nodes speak, write and compute. `None` until this node has joined a cluster.
    #[serde(default)]
    pub cluster_version: Option<super::Version>,
    /// Whether the next node may be restarted: every member is a replica, and every cell's runners have caught up.
    #[serde(default)]
    pub settled: bool,
    /// The nodes that have another program than their twins and compute otherwise, each with what has differed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub differing: Vec<(String, String)>,
    pub saved_wave: Wave,
    /// The newest wave that is saved and that every cell has run, and how long ago that wave was made.
    #[serde(default)]
    pub output_wave: Wave,
    pub output_age_ms: Option<u64>,
    pub checkpoint_wave: Wave,
    /// The oldest wave that a sink can resume after.
    pub history_wave: Wave,
    /// The first and last wave of the oldest run of history of which this node has yet to get its share.
    pub missing_history: Option<(Wave, Wave)>,
    /// It has all of the history, and takes a larger share of it once named sinks leave room for that. Or it has been
    /// a replica, and now needs fragments of stripes that the cluster had done without.
    #[serde(skip)]
    pub awaits_larger_share: bool,
    /// Named sinks whose history is filling the disks. At most 100.
    #[serde(default)]
    pub sinks_at_risk: Vec<String>,
    /// Named sinks whose position is before `history_wave`. At most 100.
    #[serde(default)]
    pub sinks_without_history: Vec<String>,
    /// On the leader: the 100 named sinks that are furthest behind.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sinks: Vec<SinkStatus>,
    /// On the leader: those of the graph's present signals, as of about the last checkpoint.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub readings_set_aside: Option<u64>,
    /// On the leader: where the state lies.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage: Option<StorageStatus>,
    /// The stripes of which too little is left on the disks.
    #[serde(default)]
    pub lost_stripes: usize,
    /// How many more nodes can be lost right now, disks and all, with the cluster going on.
    pub can_lose: usize,
    /// Until writes are refused for lack of room, if the disks go on filling as they have. `None` if they are not filling.
    #[serde(default)]
    pub days_until_full: Option<f64>,
    /// Wave time less the median of the nodes' clocks. It is 0 unless most clocks have jumped.
    #[serde(default)]
    pub time_ahead_ms: i64,
    /// The size of the graph.
    pub reactors: usize,
    pub cells: usize,
    /// The cells that run on fewer than two nodes. If such a node is lost, outputs wait while its cells start again.
    pub cells_without_twin: usize,
    pub nodes: Vec<NodeStatus>,
    /// Former members that were removed for their silence, until they return or are dismissed.
    #[serde(default)]
    pub evicted: Vec<EvictedStatus>,
    pub quarantined: Vec<QuarantineStatus>,
    /// Of the signals on this node, as of its last checkpoint.
    #[serde(default)]
    pub largest_states: Vec<StateStatus>,
    pub usage: Usage,
}

impl Status {
    /// The row of the node that answers.
    pub fn own(&self) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| node.id == self.id)
    }
}

/// As of the latest checkpoint, and without the copies and codes that the disks add.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StorageStatus {
    /// What a change of the members writes again.
    pub hot_bytes: u64,
    /// The stripes that the state has pages in, and those that only its history has.
    pub cold_bytes: u64,
    pub history_bytes: u64,
    pub stripes: usize,
    /// What repair is yet to write on the members that are up, all together.
    pub repair_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateStatus {
    pub signal: String,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Health {
    Healthy,
    /// Outputs are on time, but something needs attention.
    Degraded,
    /// Waves are saved, but the newest output is older than is promised.
    Stalled,
    /// This node is not in touch with a leader and a majority.
    #[default]
    CutOff,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvictedStatus {
    pub name: String,
    pub zone: String,
    /// When it was evicted, or 0 if format 1 recorded that.
    pub time_ms: u64,
}

impl From<&Evicted> for EvictedStatus {
    fn from(evicted: &Evicted) -> Self {
        Self { name: evicted.name.clone(), zone: evicted.zone.clone(), time_ms: evicted.time_ms }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SinkStatus {
    pub name: String,
    /// The last that it has committed.
    pub wave: Wave,
    /// How long ago that wave was, estimated from the checkpoints around it.
    pub lag_ms: u64,
}

/// The members whose word does not count in an election, by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    pub silent: Vec<String>,
    /// They have restarted, and nothing shows that their disks are not old copies.
    pub unverified: Vec<String>,
    /// Their disks are known to be empty, old or damaged.
    pub damaged: Vec<String>,
    pub remedy: Remedy,
}

/// The least that lets a stalled cluster go on without its silent nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Remedy {
    /// An operator's word for the unverified disks.
    Vouch,
    /// Going on with the damaged disks too.
    AcceptLoss,
    /// Most nodes are silent.
    #[default]
    None,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    #[serde(default)]
    pub id: String,
    pub http: String,
    pub zone: String,
    /// What it runs, or last ran.
    #[serde(default)]
    pub release: Option<super::Release>,
    pub up: bool,
    /// Whether the node's vote counts, and it has its share of the history.
    pub replica: bool,
    /// Like `replica`, but true already while the node gets its history back.
    #[serde(skip)]
    pub votes: bool,
    /// Whether its joining has ended, in a roster that may not be saved yet.
    #[serde(skip)]
    pub has_joined: bool,
    /// Whether the node stores whole blocks, and so is among the first to succeed the leader.
    pub keeper: bool,
    pub draining: bool,
    /// Whether its clock is more than two seconds from the median.
    #[serde(default)]
    pub clock_wrong: bool,
    /// Whether its disk has lately refused a write, or is frozen. It is then no replica.
    #[serde(default)]
    pub disk_failing: bool,
    #[serde(default)]
    pub memory: Memory,
    pub reactors: usize,
    pub cells: Vec<u32>,
}

/// How much memory a node has left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Memory {
    #[default]
    Ample,
    Low,
    /// Its cells move to other nodes, or else writes are refused.
    Exhausted,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuarantineStatus {
    pub reactor: String,
    /// Of a reactor with `per` only this key is stopped, or else these parts, from the first to the last.
    pub key: Option<u64>,
    pub parts: Option<[u32; 2]>,
    pub from_wave: Wave,
    /// What depends on the reactor cannot be had for the waves up to this one, which clients may have seen otherwise.
    pub withheld_through_wave: Option<Wave>,
    pub cause: String,
}

impl QuarantineStatus {
    /// Such as `key 7 of bill`.
    pub fn subject(&self) -> String {
        match (self.key, self.parts) {
            (Some(key), _) => format!("key {key} of {}", self.reactor),
            (_, Some([first, last])) => format!("{}, in its parts {first} to {last},", self.reactor),
            (None, None) => self.reactor.clone(),
        }
    }
}

/// What this node holds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The log since the last checkpoint, in memory.
    pub log_bytes: usize,
    /// Outputs kept for other runners and for sinks.
    pub history_bytes: usize,
    /// Writes, frames and disk records that wait for their turn.
    pub queued_bytes: usize,
    pub disk_bytes: u64,
    /// Its fragments of stripes, which lie on the disk beside those.
    #[serde(default)]
    pub cold_bytes: u64,
    /// The states of its cells, as of their last checkpoint.
    #[serde(default)]
    pub state_bytes: u64,
    /// The part of that which is pages of readings, and need not be in memory.
    #[serde(default)]
    pub page_bytes: u64,
    /// The part of those that this node has to fetch from others when it needs them.
    #[serde(default)]
    pub remote_page_bytes: u64,
}
