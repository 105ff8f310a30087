//! What passes between a node and its [`Hub`](crate::Hub).
//!
//! A *feed* is one selection of signals on its way from the node to the hub, which shares it among readers.

use super::block::{NamedReader, Quiet};
use super::stream::Slice;
use super::{ByCell, Frame, Selection};
use crate::program::Program;
use crate::program::plan::CellId;
use crate::types::{Refusal, Wave};
use std::sync::Arc;

/// A replay's frames go to the hub this much at a time, so that live ones wait behind no more.
pub const HANDFUL_BYTES: usize = 256 << 10;

pub fn weight_bytes(slices: &[Slice]) -> usize {
    size_of::<ToHub>() + size_of_val(slices) + slices.iter().map(|slice| slice.bytes.len()).sum::<usize>()
}

/// Chosen by the hub, and never used twice.
pub type FeedId = u64;

/// For [`Input::FromHub`](crate::Input::FromHub).
pub struct FromHub(pub(crate) FeedId, pub(crate) FeedRequest);

pub enum FeedRequest {
    /// Frames from the runners, up to the last wave of the selection's program.
    Watch {
        selection: Selection,
        cells: ByCell,
        wish: Wish,
    },
    /// Frames that are computed again, in up to this many stretches side by side.
    Replay {
        selection: Selection,
        goal: Goal,
        lanes: usize,
    },
    /// The hub is ready for a replay's next frames, or has dealt out [`HANDFUL_BYTES`] more of a watch's.
    More,
    /// Asks what this named sink has committed.
    Position(NamedReader),
    Quiet(Quiet),
    Cancel,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Wish {
    /// A fresh snapshot, and no more.
    Read,
    /// Every wave after this one. Without one, a fresh snapshot and every wave after that.
    Follow(Option<Wave>),
}

#[derive(Clone, Copy)]
pub enum Goal {
    FramesAfter(Wave),
    SnapshotAt(Wave),
}

impl Goal {
    /// The latest wave whose checkpoint it can start from.
    pub fn wave(self) -> Wave {
        let (Self::FramesAfter(wave) | Self::SnapshotAt(wave)) = self;
        wave
    }
}

/// For [`HubInput::FromNode`](crate::HubInput::FromNode).
pub struct ToHub(pub(crate) Notice);

pub enum Notice {
    Program(Arc<Program>),
    Feed(FeedId, FeedReply),
}

pub enum FeedReply {
    /// One wave of a watch, as the cells packed it. `since` is the last wave before the program.
    Slices {
        wave: Wave,
        since: Wave,
        is_snapshot: bool,
        slices: Vec<Slice>,
    },
    Frames(Vec<Frame>),
    /// These cells of a watch lack waves that others of them brought a while ago.
    Late(Vec<CellId>),
    Position(Option<Wave>),
    /// A feed also ends with the snapshot or the position that was all it asked for.
    Ended(End),
}

#[derive(Clone)]
pub enum End {
    /// A replay has reached the waves that runners keep, or a watch the end of its program.
    Done,
    /// No runner has the next wave. They have at least those after this one.
    Behind { kept_after: Wave },
    /// The next wave is of this earlier program, whose runners still have it.
    Earlier(Arc<Program>),
    /// `history` is the oldest wave after which any signal may still be had.
    Refused { refusal: Refusal, history: Wave },
}
