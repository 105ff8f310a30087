//! What clients ask of a node, and its answers.

use super::Selection;
use super::findings::{Finding, Inquiry};
use crate::program::Apply;
use crate::program::batch::{Batch, Batches};
use crate::program::change_log::ChangeLog;
use crate::types::{NodeId, Receipt, Refusal, Version, Wave};
use serde::{Deserialize, Serialize};

/// Chosen by the driver, rising, and never used twice in one run of a node.
pub type RequestId = u64;

pub enum Request {
    /// Gets [`Reply::Saved`] or a refusal. A writer may have many in flight, sent in order to one node.
    Write(Batch),
    /// Like one write after another. Gets [`Reply::Written`], or one refusal for all.
    WriteMany(Batches),
    /// Gets [`Reply::Done`] once the command has taken effect and is saved.
    Command(Command),
    /// The same, with the client's word that it was sent once this wave was saved. It may get [`Refusal::Outdated`].
    CommandAsOf(Command, Wave),
    /// Gets [`Reply::Found`].
    Inquire(Inquiry),
    /// Gets [`Reply::Applied`] once the graph is in force, be it by this request or an earlier one.
    /// With the holder of the token that asks for it, if there are tokens.
    Apply(Apply, Option<String>),
    /// Gets [`Reply::ChangeLog`].
    ChangeLog,
    /// Gets [`Reply::Done`] once the cluster is at this version or a later one, for good.
    Raise(Version),
}

impl Request {
    /// Whether it commits or drops a named sink.
    pub(crate) fn is_for_a_sink(&self) -> bool {
        let (Self::Command(command) | Self::CommandAsOf(command, _)) = self else { return false };
        matches!(command, Command::CommitSink { .. } | Command::DropSink { .. })
    }
}

/// What a client asks of the [`Hub`](crate::Hub).
pub enum Reading {
    /// Gets one snapshot frame: a fresh one, or the one of wave `at`.
    Read { signals: Selection, at: Option<Wave> },
    /// Gets frames until it is cancelled or refused. An empty one comes only as the first, or when there has been none
    /// for `quiet_ms` of wave time. With 0, every wave has a frame.
    Subscribe {
        signals: Selection,
        start: Start,
        quiet_ms: u64,
        /// Tells apart the ways in which the driver takes values out of frames. 0 if it takes none.
        sieve: u8,
    },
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
    /// A named sink goes on that was dropped for reading too slowly.
    Lagged {
        sink: String,
        after: Wave,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Raises a named sink's position. The cluster keeps the history after it, within the disk budget.
    CommitSink {
        sink: String,
        wave: Wave,
        /// How its name begins, and those of all that count towards the same [share](crate::is_within_share).
        holder: Option<String>,
    },
    DropSink {
        sink: String,
    },
    /// Begins to move all work off the node of this name and to take it out of the roster. It then halts.
    Drain {
        node: String,
        /// With this, no other node of that name is meant, and one that has left already is no mistake.
        id: Option<NodeId>,
    },
    /// Changes nothing. It is refused as invalid while a node of this name is drained and has yet to leave.
    ConfirmLeft {
        node: String,
    },
    /// Takes the evicted nodes whose names match this pattern out of the status.
    Dismiss {
        node: String,
    },
    /// Changes nothing. It is refused as outdated unless this [edition](Program::edition) is in force.
    ConfirmGraph {
        id: u64,
    },
    /// The operator's word that this node's disk holds all that the node ever synced. Acts on this node alone.
    Vouch {
        /// Without it, a node that knows better refuses.
        accepts_loss: bool,
    },
    /// The same word for these nodes, as this node last heard from them. It then bids to lead, and so renews
    /// [`Status::stall`](crate::types::Status::stall). Those that know of damage are left out unless the loss is accepted.
    Recover {
        nodes: Vec<String>,
        accepts_loss: bool,
    },
}

#[derive(Clone)]
pub enum Reply {
    Saved(Receipt),
    /// Each batch's outcome, in order.
    Written(Vec<Result<Receipt, Refusal>>),
    Done,
    Found(Finding),
    /// The graph has been in force since this wave.
    /// The wave from which the program is in force, and the dates of the latest edit.
    Applied(Wave, Option<wavefront_graph::Settlement>),
    ChangeLog(ChangeLog),
    /// Ends the request.
    Refused(Refusal),
}
