//! A wave on its way through a group's root.
//!
//! Fragments and shares are a function of the block. So the leader sends the block once to each root, with a list of
//! who is owed what, and the root cuts and deals them for its group.

use super::shares;
use crate::protocol::fragment::Fragment;
use crate::protocol::message::{LeaderMessage, Message, Spread};
use crate::protocol::stream::{Consumer, Flow, Producer, Stream};
use crate::protocol::view::ClusterState;
use crate::types::NodeId;

/// What the leader would have sent to each node. A root without the program leaves the runners to pull their shares.
pub fn unfold(spread: Spread, cluster_state: Option<&ClusterState>) -> Vec<(NodeId, Message)> {
    let Spread { whole, code, attempt, holders, course, runners } = spread;
    let fragments = whole.cut(code);
    let store = |(node, place): (NodeId, Option<u16>)| {
        let fragment =
            place.map_or(Some(Fragment { code, ..whole.clone() }), |at| fragments.get(usize::from(at)).cloned())?;
        Some((node, Message::FromLeader(whole.ballot, LeaderMessage::Store { fragment, attempt })))
    };
    let mut messages: Vec<_> = holders.into_iter().filter_map(store).collect();
    let cluster_state = cluster_state
        .filter(|cluster_state| Some(cluster_state.program.generation()) == course.map(|it| it.generation));
    if let Some((cluster_state, course, block)) =
        cluster_state.and_then(|cluster_state| Some((cluster_state, course?, whole.block()?)))
    {
        let record = shares::deal(&cluster_state.program, cluster_state.shards(), &block, &[]);
        messages.extend(runners.into_iter().map(|(node, cell, pull)| {
            let stream = Stream { course, producer: Producer::Log, consumer: Consumer::Cell(cell) };
            let frames = vec![record.slice(record.part(cell as usize))];
            (node, Message::Flow(stream, Flow::Frames { pull, first: block.wave, frames, more: false }))
        }));
    }
    messages
}
