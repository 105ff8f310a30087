//! What a node is told when it starts.

use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A node's place in the world. None of it lives in the data folder.
#[derive(Clone, Debug)]
pub struct Config {
    /// Nodes and data folders of a cluster with another name are refused.
    pub cluster: String,
    pub profile: Profile,
    /// Peer addresses of members, through which a node with an empty disk finds the cluster.
    pub join: Vec<String>,
    /// Fresh entropy for every start: it tells this run of the node from all others.
    pub seed: u64,
    pub settings: Settings,
}

/// How a node introduces itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    /// Where peers reach the node. This is its identity.
    pub address: Arc<str>,
    /// Where clients reach the node.
    pub http: String,
    /// Nodes that may fail together share a zone.
    pub zone: String,
}

/// Tunables. The defaults keep every promise. Give all nodes the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Live copies of each cell.
    pub runners: usize,
    /// The least for a cell whose outputs are compared, unless `runners` is 1. With 3, it waits for no slow or dead node.
    /// With 2, it takes a third less memory and work; see `journal/two-of-three.md`.
    pub compared_runners: usize,
    /// Whether a runner listens to one runner of each cell upstream, and to the others only on silence.
    pub paired_lanes: bool,
    /// Whether twins also compare the outputs of cells with only standard kinds. That catches a faulty processor before
    /// a sink sees its work. It is off as each cell then has a third runner, and each hop waits for two; see `journal/two-of-three.md`.
    pub compare_standard_kinds: bool,
    /// Whether cells run a wave while it is being saved, rather than afterwards.
    pub speculate: bool,
    /// Closes waves at this fixed pace instead of by load.
    pub fixed_tick_us: Option<u64>,
    /// A cluster of at least this many nodes sends through relays.
    pub relay_from_nodes: usize,
    /// From this many nodes up, cells that rest on no keys run near the leader, and bulk work keeps out of their waves' way.
    pub live_path_from_nodes: usize,
    /// From this many up, their nodes run no other cells. Below it, they share nodes at a higher priority. That leaves bulk
    /// work up to 30% more cores, and alarms wait longer. Raise it for nodes with many cores; see `journal/live-nodes.md`.
    pub live_nodes_from: usize,
    /// Time-outs grow with each node past this many, and a runner asks a quiet producer how far it is before it pulls again.
    pub patient_from_nodes: usize,
    /// How much a node takes in for writers while earlier writes are held up. It refuses the rest.
    pub queue_bytes: usize,
    /// How many shards take in all writes, from the founding or the next change of the graph. With 0 the leader does.
    /// By default the leader takes them, and lends heavy writers to spare shards.
    pub ingest_shards: Option<usize>,
    /// How many shards stand by for that. By default it follows the size of the cluster.
    pub spare_shards: Option<usize>,
    /// The bytes of batches a second past which the leader, or a spare shard, hands some writers on.
    pub lane_bytes_per_s: u64,
    /// Ends each loan of a writer after this long, instead of by its traffic.
    pub fixed_loan_ms: Option<u64>,
    /// How many writers the leader, or a shard, keeps at hand. Others take a few microseconds longer for a batch. With
    /// 16 times as many writers, or fewer that have many receipts, all are hashed to shards. It is fixed at the founding.
    pub busy_writers: usize,
    /// A block with this many bytes of batches is cut into pieces for the keepers too. That halves what five nodes
    /// write, and makes the next leader collect the pieces.
    pub bulky_block_bytes: usize,
    /// Whether a busy node asks for huge pages. They are slow to get where a hypervisor takes free memory back.
    pub huge_pages: bool,
    /// A cell with more state than this has it in blobs, and not in the log. A small cluster does that much sooner.
    pub large_state_bytes: usize,
    /// A cell with more state than this is split, so that it restores quickly.
    pub cell_state_bytes: usize,
    /// One node holds all that a replay depends on, but for pages. In a graph with keys, one that needs more is refused.
    pub replay_state_bytes: usize,
    /// The pages of readings that a node keeps in memory once a checkpoint has them.
    pub page_memory_bytes: u64,
    /// The most that it keeps of them on disk, beside its share of the cluster's copies. It never takes more than it
    /// leaves free.
    pub page_disk_bytes: Option<u64>,
    /// The size of the blobs that states are written in.
    pub blob_bytes: usize,
    /// Above 32 nodes, two blobs of states are under way for this many nodes, unless the checkpoint is late or something
    /// waits for it. See `journal/young-checkpoints.md`.
    pub nodes_per_checkpoint_turn: usize,
    /// Between large checkpoints, a large cluster logs the states of its small plain cells, so that alarms are soon back
    /// after a restart. This has any cluster do so at a fixed pace instead of by the log's size. See `journal/interim-states.md`.
    pub fixed_interim_ms: Option<u64>,
    /// The size of the stripes that sealed pages are coded in. A cell's pages wait in blobs until they fill an eighth of one.
    pub stripe_bytes: usize,
    /// State that does not change is written again once for this much other data, as a percentage of its size. More
    /// takes more room on the disks, and less takes more writing.
    pub garbage_percent: usize,
    /// The age at which history goes although the disks have room for it. By default it never does.
    pub history_s: u64,
    /// The most that a node keeps on disk, even for named sinks. Without it, writes stop before those lose history.
    pub history_disk_bytes: Option<u64>,
    /// How many earlier checkpoints each checkpoint lists. The others are found through the log.
    pub bookmarks_max: usize,
    /// Recent outputs that a node keeps in memory. Older ones are computed again from the log.
    pub history_memory_bytes: usize,
    /// The most memory that a node may take. It also heeds its machine's and its container's.
    pub memory_bytes: Option<u64>,
    /// The size at which a node starts a new log file.
    pub segment_bytes: u64,
    /// How long a silent node stays a member.
    pub evict_after_s: u64,
    /// How many machines may go back to old images at once, anchors and all. The fewer, the more may stay dead after a
    /// power cut. By default it is the largest minority, and none may.
    pub old_images_max: Option<usize>,
    /// How long one reactor may take for one wave before it is quarantined.
    pub reactor_timeout_ms: u64,
    /// A bug that the simulator is expected to find.
    #[cfg(feature = "planted-bugs")]
    #[serde(skip)]
    pub bug: Option<crate::types::Bug>,
}

impl Settings {
    /// The most that a node keeps of history that no named sink needs.
    pub fn history_bytes(&self) -> u64 {
        self.history_disk_bytes.unwrap_or(8 << 30)
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            runners: 2,
            paired_lanes: false,
            compared_runners: super::rules::JURORS,
            compare_standard_kinds: false,
            speculate: true,
            fixed_tick_us: None,
            relay_from_nodes: 256,
            live_path_from_nodes: 64,
            live_nodes_from: 128,
            patient_from_nodes: 200,
            queue_bytes: 1 << 20,
            ingest_shards: None,
            spare_shards: None,
            lane_bytes_per_s: 8 << 20,
            fixed_loan_ms: None,
            busy_writers: 8192,
            bulky_block_bytes: 256 << 10,
            huge_pages: false,
            large_state_bytes: 512 << 10,
            cell_state_bytes: 128 << 20,
            replay_state_bytes: 4 << 30,
            page_memory_bytes: 32 << 20,
            page_disk_bytes: None,
            blob_bytes: 1 << 20,
            nodes_per_checkpoint_turn: 8,
            fixed_interim_ms: None,
            stripe_bytes: 8 << 20,
            garbage_percent: 100,
            history_s: u32::MAX.into(),
            bookmarks_max: 256,
            history_disk_bytes: None,
            history_memory_bytes: 16 << 20,
            memory_bytes: None,
            segment_bytes: 16 << 20,
            evict_after_s: 120,
            old_images_max: None,
            reactor_timeout_ms: 1_000,
            #[cfg(feature = "planted-bugs")]
            bug: None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the data folder belongs to the cluster {found:?}, not {expected:?}: give this node an empty folder")]
    OtherCluster { found: String, expected: String },
    #[error(
        "the data folder is of the cluster {folder}, but this machine's node has since been in the cluster {anchor}, as \
         after a restore, or a founding before the volume was mounted. Nothing was changed. To go on with {anchor}, \
         give the node that cluster's folder, or an empty one. To go on with {folder}, and give up what was written to \
         the other, remove the node's anchor"
    )]
    AnchorOfOtherCluster { folder: super::ClusterId, anchor: super::ClusterId },
    #[error("the data folder has format version {0}, and this program is too old for it: use a newer program")]
    UnknownFormat(u8),
    #[error("{0}")]
    OtherVersion(String),
    #[error("the data folder is empty and no address to join was given: join a cluster, or found a new one")]
    NothingToJoin,
    #[error("the data folder holds a cluster already: restore into an empty one, or start the node without a backup")]
    RestoreOverData,
    #[error(
        "this node has been in a cluster and lost its data, so it founds no other: join that cluster or restore a \
         backup, or to start anew remove the data folder and the anchor beside it"
    )]
    FoundedBefore,
}
