//! A wave on its way through a group's root.
//!
//! Pieces and shares are a function of the block. So the leader sends the block once to each root, with a list of who
//! is owed what, and the root cuts and deals them for its group.

use super::shares;
use crate::protocol::fragment::Piece;
use crate::protocol::message::{Consumer, Flow, Message, Order, Producer, Spread, Stream};
use crate::protocol::view::Outlook;
use crate::types::NodeId;

/// What the leader would have sent to each node. A root without the program leaves the runners to pull their shares.
pub fn unfold(spread: Spread, outlook: Option<&Outlook>) -> Vec<(NodeId, Message)> {
    let Spread { whole, code, attempt, holders, course, runners } = spread;
    let pieces = whole.cut(code);
    let store = |(node, place): (NodeId, Option<u16>)| {
        let piece = place.map_or(Some(Piece { code, ..whole.clone() }), |at| pieces.get(usize::from(at)).cloned())?;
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
