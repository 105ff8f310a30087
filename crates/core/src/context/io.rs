//! The node's inputs and outputs.

use super::job::{Done, Job, JobId};
use super::pages::WantedPage;
use crate::program::Program;
use crate::protocol::feeds::{FromHub, ToHub};
use crate::protocol::stripe_fragment::FileName;
use crate::protocol::{Reply, Request, RequestId};
use crate::types::{Class, Micros, NodeId, Wave};
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;
use wavefront_graph::{SignalId, Stoppage};

pub enum Input {
    /// The bytes of one [`Output::Send`], whole. Packets may be lost, repeated or reordered.
    Packet {
        from: NodeId,
        bytes: Bytes,
    },
    /// A connection with this peer closed or was refused. Only a hint: it spares a time-out.
    PeerLost(NodeId),
    /// A new connection with this peer has replaced the last, which may have lost packets. Only a hint too.
    Reconnected(NodeId),
    /// Answers [`Output::FeelPulse`]: the peer's machine last acknowledged something so long ago. Only a hint too.
    Pulse {
        from: NodeId,
        age_us: Micros,
    },
    /// The process is to end once this node does not lead. A leader hands over first, or soon gives up on that.
    Stop,
    /// This node answered a dial, and is of another cluster.
    OtherCluster(NodeId),
    /// The end of the one outstanding [`DiskOp::Append`].
    Appended(Result<(), DiskError>),
    /// The end of a [`DiskOp::Read`], with a chunk for each range.
    Read {
        token: u64,
        chunks: Vec<DiskRead>,
    },
    /// The end of a [`DiskOp::Measure`].
    Measured(Result<Measure, DiskError>),
    /// The end of the one outstanding [`DiskOp::File`].
    Filed(Filed),
    /// The end of a [`DiskOp::ReadFiles`].
    FilesRead {
        token: u64,
        contents: Vec<Result<Bytes, DiskFault>>,
    },
    /// The node has come to have this much memory left.
    Memory(crate::types::Memory),
    /// A hash of the program's file, if that has a user's kind.
    Build(u64),
    /// The most bytes of memory that the node may use.
    MemoryLimit(u64),
    /// What readers draw on from now on. The driver gauges it.
    ReadBudget(super::read_budget::ReadBudget),
    /// It has changed, or has not been told for a while.
    MemoryUse(crate::health::MemoryUse),
    Done(Done),
    /// A job waits for a page that the driver lacks. One [`Output::Pages`] answers it.
    PageWanted {
        /// The same for all pages of one job.
        token: u64,
        page: WantedPage,
        /// Whether it can keep the page's neighbours for later jobs.
        has_room: bool,
    },
    /// An author's code ran out of time or crashed. Its job must never be reported done.
    Stuck {
        job: JobId,
        /// `None` outside an engine, where the cause names the code.
        reactor: Option<SignalId>,
        /// Of a reactor with `per`.
        key: Option<u64>,
        wave: Wave,
        cause: Stoppage,
    },
    Request {
        id: RequestId,
        request: Request,
    },
    /// The client of a request is gone. It gets no more replies.
    Cancel(RequestId),
    FromHub(FromHub),
}

pub enum Output {
    /// Never addressed to the node itself. Those for one peer come together, and are best written together. A driver may
    /// drop packets for a peer that does not keep up.
    Send {
        to: NodeId,
        address: Arc<str>,
        class: Class,
        /// The packet is these, end to end.
        parts: Vec<Bytes>,
    },
    /// The connection with this peer seems stuck. If TCP is backing off on it, a new one should take its place.
    Redial(NodeId),
    /// Asks what TCP knows of this peer's machine. There is no answer without a connection.
    FeelPulse(NodeId),
    Disk(DiskOp),
    /// To be run off the node's thread. Jobs are independent of each other.
    Work(Job),
    /// The page that was wanted and maybe its neighbours, each with the hash that the driver is to check. Or why not.
    Pages {
        token: u64,
        pages: Result<Vec<(u128, Bytes)>, String>,
    },
    Reply {
        id: RequestId,
        reply: Reply,
    },
    /// For the [`Hub`](crate::Hub), in order.
    ToHub(ToHub),
    /// The graph now in force, with which the driver resolves names and encodes batches.
    Program(Arc<Program>),
    Event(Event),
    /// The node has left the cluster (`Ok`), or cannot be part of it.
    Halt(Result<(), String>),
}

/// The disk is a set of numbered, append-only segments, and a folder of files that never change.
#[derive(Debug)]
pub enum DiskOp {
    /// Write at the segment's end, creating or replacing it if `offset` is 0, and sync. One is outstanding at a time.
    Append {
        segment: u64,
        offset: u64,
        bytes: Bytes,
        anchor: AnchorWrite,
        /// Whether a disk that has no other room gives up as much of its [reserve](Measure::reserve).
        may_use_reserve: bool,
    },
    Read {
        token: u64,
        ranges: Vec<DiskRange>,
    },
    /// Has no completion.
    Delete {
        segment: u64,
    },
    /// Asks for a [`Measure`], after all deletions so far.
    Measure,
    /// One is outstanding at a time, and no append waits for it.
    File(FileOp),
    /// It waits for no [`FileOp`]. Each file comes whole, or else these ranges of it end to end.
    ReadFiles {
        token: u64,
        files: Vec<(FileName, Option<Vec<Range<u64>>>)>,
    },
}

/// On the files that hold fragments of stripes. One that fails may have been done in part.
#[derive(Debug)]
pub enum FileOp {
    /// All that it lists outlast a power cut.
    List,
    /// Each is synced before it gets its name, and the names are synced too.
    Put(Vec<(FileName, Bytes)>),
    /// Synced.
    Rename(FileName, FileName),
    /// A power cut may bring them back.
    Delete(Vec<FileName>),
}

pub enum Filed {
    /// With their sizes.
    Listed(Vec<(FileName, u64)>),
    Done,
    Failed(DiskError),
}

pub struct Measure {
    /// The bytes that the segments take and those that are free beside them, if the disk tells.
    pub room: Option<u64>,
    /// What the node holds beside that, so that no other program can take it. Each measure first fills it up.
    pub reserve: u64,
    /// Those that have a file, in rising order.
    pub segments: Vec<u64>,
}

impl Measure {
    /// What the reserve is to be, given the room and the reserve together.
    pub fn reserve_of(bytes: u64) -> u64 {
        (bytes / 32).min(4 << 20)
    }
}

pub struct DiskRead {
    pub at: DiskRange,
    pub bytes: Result<Bytes, DiskFault>,
}

#[derive(Clone, Debug)]
pub struct DiskError {
    pub fault: DiskFault,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    NoSpace,
    /// The folder, the file or that part of it is gone.
    Missing,
    /// The device failed. That may be a bad sector, or pass.
    Device,
    /// It says nothing of what the disk holds, as when the process may open no more files.
    Other,
}

/// To be written over the start of the anchors after the append is synced, and before it is reported.
/// [`Stored::anchored`](crate::log::store::Stored::anchored) gets them back.
#[derive(Debug, Default)]
pub struct AnchorWrite {
    pub bytes: Bytes,
    /// Whether the anchor on disk is written and synced too, before the one in memory.
    pub is_durable: bool,
    /// The run does not count, so earlier anchors, which these bytes keep, will judge any other folder.
    pub keeps_earlier: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct DiskRange {
    pub segment: u64,
    pub offset: u64,
    pub len: u64,
}

/// Something rare that happened: a line for the log, and a counter for the simulator.
#[derive(Clone, Debug)]
pub struct Event {
    /// A fixed name in snake case, such as `elected`.
    pub name: &'static str,
    pub level: Level,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Level {
    Debug,
    Info,
    Warn,
}
