//! What became of a write, and why a request was not served.

use super::Wave;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub wave: Wave,
    pub time_ms: u64,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the cluster is behind and saved nothing of this request: slow down and send it again")]
    Overloaded,
    #[error("the cluster is out of memory and saved nothing of this request: add nodes or memory, or drop state")]
    OutOfMemory,
    #[error("the cluster's disks are full, and it saved nothing of this request: give them more room")]
    OutOfDisk,
    #[error("this batch was saved too long ago to tell its place, and was not applied again")]
    AlreadySaved,
    #[error("this seq was saved with other updates: number each new batch with the next seq")]
    SequenceReused,
    #[error("this writer's next seq is {expected}: send that batch first")]
    SequenceGap { expected: u64 },
    #[error("that history is gone, and the oldest wave to resume after is {oldest}: start again from a snapshot")]
    HistoryGone { oldest: Wave },
    /// The request can never succeed as it is.
    #[error("{0}")]
    Invalid(String),
    /// Leaves a write open: it may or may not be saved.
    #[error("{0}: send the same request again, to any node")]
    Unavailable(String),
    #[error("this may be a late copy of a command, and did nothing: if it is still wanted, send it as of wave {as_of}")]
    Outdated { as_of: Wave },
    #[error(
        "the cluster's disks are full of history for the named sink {0:?}, and it saved nothing of this request: \
         let that sink commit, give it up with drop_sink (DELETE /v1/sinks/NAME), or give the disks more room"
    )]
    SinkBehind(String),
    /// In place of a gap, it answers the highest `seq` of a writer that has sent a note.
    #[error("{}", Self::SequenceGap { expected: *expected })]
    Noted { expected: u64, note: bytes::Bytes },
    /// Only a node's own clients get it, so it never travels between nodes.
    #[error(
        "this node has too many readers, in all, of this token or for its memory: try again later, or at another node"
    )]
    TooManyReaders,
}

impl Refusal {
    pub(crate) fn yet_to_come(wave: Wave, latest: Wave) -> Self {
        Self::Invalid(format!("wave {wave} is yet to come: the latest is {latest}"))
    }
}
