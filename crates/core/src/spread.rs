//! A wave on its way through a group's root.
//!
//! Pieces and shares are a function of the block. So the leader sends the block once to each root, with a list of who
//! is owed what, and the root cuts and deals them for its group.

use crate::NodeId;
use crate::cells::shares;
use crate::log::piece::{Code, Piece};
use crate::plan::CellId;
use crate::view::{Course, Outlook};
use crate::wire::{Consumer, Flow, Message, Order, Producer, Stream};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct Spread {
    pub whole: Piece,
    pub code: Code,
    pub attempt: u64,
    /// Each with its place in the roster, unless it keeps the whole.
    pub holders: Vec<(NodeId, Option<u16>)>,
    /// Each with its cell and the number of its pull, in this course.
    pub course: Option<Course>,
    pub runners: Vec<(NodeId, CellId, u16)>,
}

impl Spread {
    pub fn of(whole: &Piece, code: Code, attempt: u64) -> Self {
        Self { whole: whole.clone(), code, attempt, holders: vec![], course: None, runners: vec![] }
    }

    /// What the leader would have sent to each node. A root without the program leaves the runners to pull their shares.
    pub fn unfold(self, outlook: Option<&Outlook>) -> Vec<(NodeId, Message)> {
        let Self { whole, code, attempt, holders, course, runners } = self;
        let pieces = whole.cut(code);
        let store = |(node, place): (NodeId, Option<u16>)| {
            let piece =
                place.map_or(Some(Piece { code, ..whole.clone() }), |at| pieces.get(usize::from(at)).cloned())?;
            Some((node, Message::FromLeader(whole.ballot, Order::Store { piece, attempt })))
        };
        let mut messages: Vec<_> = holders.into_iter().filter_map(store).collect();
        let outlook = outlook.filter(|outlook| Some(outlook.program.generation()) == course.map(|it| it.generation));
        if let Some((outlook, course, block)) = outlook.and_then(|outlook| Some((outlook, course?, whole.block()?))) {
            let record = shares::deal(&outlook.program, outlook.shards(), &block, &[]);
            messages.extend(runners.into_iter().map(|(node, cell, pull)| {
                let stream = Stream { course, producer: Producer::Log, consumer: Consumer::Cell(cell) };
                let frames = vec![record.slice(record.part(cell as usize))];
                (node, Message::Flow(stream, Flow::Frames { pull, first: block.wave, frames, more: false }))
            }));
        }
        messages
    }
}
