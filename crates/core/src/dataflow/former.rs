//! The frames of the program before an edit. Sinks get its last waves only after the edit, so one that reconnects just
//! then would else wait for a replay.

use super::outlet::{Outlet, Want};
use crate::context::Context;
use crate::program::plan::CellId;
use crate::protocol::stream::{Consumer, Producer, Pull, Stream};
use crate::protocol::view::ClusterState;
use crate::types::timeout::GIVE_UP_US;
use crate::types::{Micros, NodeId};
use std::collections::BTreeMap;

pub struct Former {
    /// As this node last knew it.
    pub cluster_state: ClusterState,
    /// Of the cells that ran here.
    outlets: BTreeMap<CellId, Outlet>,
    ended_us: Micros,
}

impl Former {
    pub fn new(cx: &Context, cluster_state: ClusterState, mut outlets: BTreeMap<CellId, Outlet>) -> Self {
        let is_watch = |_, stream: Stream| matches!(stream.consumer, Consumer::Watch(_));
        outlets.values_mut().for_each(|outlet| outlet.retain_pullers(is_watch));
        Self { cluster_state, outlets, ended_us: cx.mono_us() }
    }

    pub fn has_expired(&self, cx: &Context) -> bool {
        cx.since(self.ended_us) > GIVE_UP_US
    }

    /// Says whether the pull was for it.
    pub fn on_pull(&mut self, cx: &mut Context, from: NodeId, stream: Stream, pull: &Pull) -> bool {
        let ClusterState { view, program, .. } = &self.cluster_state;
        let (Producer::Cell(cell), Some(after), Some(signals)) = (stream.producer, pull.after, &pull.signals) else {
            return false;
        };
        let Some(outlet) = self.outlets.get_mut(&cell).filter(|_| stream.course == view.course()) else { return false };
        outlet.on_pull(cx, from, stream, Want::signals(program, signals, pull), after, pull);
        true
    }

    pub fn flush(&mut self, cx: &mut Context) {
        self.outlets.values_mut().for_each(|outlet| outlet.flush(cx));
    }

    pub fn bytes(&self) -> usize {
        self.outlets.values().map(Outlet::bytes).sum()
    }
}
