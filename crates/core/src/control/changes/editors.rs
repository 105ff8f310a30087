//! The nodes whose changes wait, so that one which sends edit after edit starves no other.

use crate::context::Context;
use crate::types::timeout::PROMISE;
use crate::types::{Micros, NodeId};

/// In order, each with when it last asked. One that stops asking loses its place.
#[derive(Default)]
pub struct Editors(Vec<(NodeId, Micros)>);

impl Editors {
    /// Whether this node may begin its change now. If not, it has a place.
    pub fn take_turn(&mut self, cx: &Context, node: NodeId, is_busy: bool) -> bool {
        self.0.retain(|&(_, asked_us)| !cx.is_past(asked_us, PROMISE));
        let place = self.0.iter().position(|&(waiting, _)| waiting == node).unwrap_or(self.0.len());
        let is_its_turn = place == 0 && !is_busy;
        let end = self.0.len().min(place + 1);
        self.0.splice(place..end, (!is_its_turn).then(|| (node, cx.mono_us())));
        is_its_turn
    }
}
