//! How the frames of waves flow from the log and the cells to those who pull them.

use crate::program::plan::CellId;
use crate::types::{Term, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use wavefront_graph::SignalId;

/// One program in one term. Cells' numbers, and frames, mean nothing in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Course {
    pub term: Term,
    pub generation: u32,
    /// How many quarantines have had waves run again.
    pub rewinds: u32,
}

/// Frames of one course, from one producer to one consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    pub course: Course,
    pub producer: Producer,
    pub consumer: Consumer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Producer {
    /// The leader, with each cell's share of the updates.
    Log,
    Cell(CellId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Consumer {
    Cell(CellId),
    /// A random number, since another watch may want other signals.
    Watch(u64),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pull {
    /// A pull that repeats the last one's number only asks how far the frames were sent. So frames are sent again only
    /// when the consumer has seen a gap, and never because they are slow.
    pub number: u16,
    /// `None` asks for the signals' present values first.
    pub after: Option<Wave>,
    /// What a watch wants, in rising order.
    pub signals: Option<Arc<[SignalId]>>,
    /// Of keyed signals, the present values need have only these keys. So do the changes of those with `per`.
    pub keys: Option<Arc<[u64]>>,
    /// It has so many parts of the present values in this wave, and asks for what follows.
    pub parts: Option<(Wave, usize)>,
    /// Whether the consumer has so many producers that their frames should come through relays.
    pub is_crowded: bool,
    /// In a runner's pull of shares, the [number](super::jury::Jury::number) of the latest jury that it knows of.
    pub jury: Wave,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Flow {
    /// Frames of `first` and the waves after it, for the pull of that number. With `more`, the rest wait for another.
    Frames { pull: u16, first: Wave, frames: Vec<Slice>, more: bool },
    /// Some large values at one wave. What follows waits for another pull.
    Part { wave: Wave, place: usize, values: Slice },
    /// The wanted values at one wave, but for those that were in so many parts.
    Values { wave: Wave, parts: usize, values: Slice },
    /// The producer no longer holds the frames after this wave.
    Gone { after: Wave },
}

/// What one consumer needs of one wave. With no bytes it only says that the wave is complete.
#[derive(Clone, Serialize, Deserialize)]
pub struct Slice {
    pub time: wavefront_graph::WaveTime,
    pub checkpoint: bool,
    pub bytes: Bytes,
}
