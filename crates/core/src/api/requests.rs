//! What clients ask of a node, and its answers.

use super::Wave;
use crate::{Batch, Batches, Program};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use wavefront_graph::{SignalId, Value};

/// Chosen by the driver, rising, and never used twice in one run of a node.
pub type RequestId = u64;

pub enum Request {
    /// Gets [`Reply::Saved`] or a refusal. A writer may have many in flight, sent in order to one node.
    Write(Batch),
    /// Like one write after another. Gets [`Reply::Written`], or one refusal for all.
    WriteMany(Batches),
    /// Gets one snapshot frame: a fresh one, or the one of wave `at`.
    Read { signals: Selection, at: Option<Wave> },
    /// Gets a frame for every wave, empty ones too, until it is cancelled or refused.
    Subscribe { signals: Selection, start: Start },
    /// Gets [`Reply::Done`] once the command has taken effect and is saved.
    Command(Command),
}

/// Signals of one program, in rising order.
#[derive(Clone)]
pub struct Selection {
    pub program: Arc<Program>,
    pub signals: Arc<[SignalId]>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Start {
    Snapshot,
    After(Wave),
    /// After the position that this named sink committed, or after `at_least` if that is later. With neither, a snapshot.
    Named {
        sink: String,
        at_least: Option<Wave>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Raises a named sink's position. The cluster keeps the history after it, within the disk budget.
    CommitSink {
        sink: String,
        wave: Wave,
    },
    DropSink {
        sink: String,
    },
    /// Moves all work off the node of this name and takes it out of the roster. It then halts.
    Drain {
        node: String,
    },
    /// The operator's word that this node's disk holds all that the node ever synced. Acts on this node alone.
    Vouch,
}

#[derive(Clone)]
pub enum Reply {
    Saved(Receipt),
    /// Each batch's outcome, in order.
    Written(Vec<Result<Receipt, Refusal>>),
    /// Subscribers with the same selection share a frame.
    Frame(Arc<Frame>),
    Done,
    /// Ends the request.
    Refused(Refusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub wave: Wave,
    pub time_ms: u64,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub wave: Wave,
    pub time_ms: u64,
    pub snapshot: bool,
    /// In rising order of signal.
    pub values: Vec<(SignalId, Value)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the cluster is behind and saved nothing of this request: slow down and send it again")]
    Overloaded,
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
}
