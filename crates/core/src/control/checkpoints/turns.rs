//! Every node gets a fragment of all that is written, so in a large cluster all states at once would hold up the waves.
//! A writer that has much to write says how much, and its request waits here for its turn.

use crate::context::Context;
use crate::program::plan::CellId;
use crate::protocol::message::Saving;
use crate::types::{Micros, NodeId};
use std::collections::{BTreeMap, VecDeque};

/// A writer has about so many blobs under way. One with less to write takes only a part of a turn.
const TURN_BLOBS: usize = 2;
/// This part of a blob needs no turn.
const LIGHT_PART: usize = 4;
/// A young checkpoint matters more than even waves. So after this time the turns double, again and again.
const PATIENCE_US: Micros = 2_500_000;
/// They begin to sooner if this checkpoint and the last would else take longer than this together.
const PAIR_US: Micros = 6_000_000;
const DOUBLING_US: Micros = 500_000;

#[derive(Default)]
pub struct WritingTurns {
    /// When they begin to double. `None` if all write at once.
    late_us: Option<Micros>,
    /// What each cell that has a turn counts for, and their sum.
    taken: BTreeMap<CellId, usize>,
    taken_bytes: usize,
    line: VecDeque<(CellId, usize)>,
    requests: BTreeMap<CellId, (NodeId, Saving)>,
}

impl WritingTurns {
    /// The last checkpoint took `last_us`.
    pub fn new(cx: &Context, last_us: Micros) -> Self {
        Self { late_us: Some(cx.mono_us() + PATIENCE_US.min(PAIR_US.saturating_sub(last_us))), ..Self::default() }
    }

    /// Of all turns together, at first.
    pub fn bytes(cx: &Context) -> usize {
        let turns = cx.bus.net.members.len().div_ceil(cx.settings.nodes_per_checkpoint_turn.max(1));
        cx.settings.blob_bytes.saturating_mul(turns * TURN_BLOBS)
    }

    /// What a writer may write without a turn.
    pub fn light_bytes(&self, cx: &Context) -> usize {
        self.late_us.map_or(usize::MAX, |_| cx.settings.blob_bytes / LIGHT_PART)
    }

    /// From now on all write at once.
    pub fn end(&mut self) {
        self.late_us = None;
    }

    /// Takes a writer's request to write so many bytes. It comes back from [`Self::next`].
    pub fn push(&mut self, cx: &Context, (from, cell): (NodeId, CellId), bytes: usize, request: Saving) {
        if self.requests.insert(cell, (from, request)).is_none() {
            match self.taken.contains_key(&cell) {
                true => self.line.push_front((cell, 0)),
                false => self.line.push_back((cell, bytes.clamp(1, cx.settings.blob_bytes.max(1) * TURN_BLOBS))),
            }
        }
    }

    /// A request whose turn has come.
    pub fn next(&mut self, cx: &Context) -> Option<((NodeId, CellId), Saving)> {
        let has_room = self.late_us.is_none_or(|late_us| {
            let doublings = cx.since(late_us).div_ceil(DOUBLING_US);
            self.taken_bytes >> doublings.min(u64::from(usize::BITS - 1)) < Self::bytes(cx)
        });
        let (cell, bytes) = self.line.pop_front_if(|(_, bytes)| has_room || *bytes == 0)?;
        *self.taken.entry(cell).or_default() += bytes;
        self.taken_bytes += bytes;
        self.requests.remove(&cell).map(|(from, request)| ((from, cell), request))
    }

    /// The writer of this cell that is in line.
    pub fn waiting(&self, cell: CellId) -> Option<NodeId> {
        self.requests.get(&cell).map(|&(from, _)| from)
    }

    pub fn on_written(&mut self, cell: CellId) {
        self.taken_bytes -= self.taken.remove(&cell).unwrap_or(0);
        if self.requests.remove(&cell).is_some() {
            self.line.retain(|&(other, _)| other != cell);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 writers of so many bytes each have had a turn by each of these times, among 40 nodes.
    fn granted(bytes: usize, times_us: [Micros; 3]) -> [usize; 3] {
        let mut cx = Context::for_tests();
        cx.bus.net.members = (0..40).map(NodeId).collect();
        let mut turns = WritingTurns::new(&cx, 0);
        (0..100).for_each(|cell| turns.push(&cx, (cx.me, cell), bytes, Saving::Needs(bytes)));
        times_us.map(|now_us| {
            cx.now.mono_us = now_us;
            while turns.next(&cx).is_some() {}
            turns.taken.len()
        })
    }

    #[test]
    fn turns_go_by_what_is_written_and_double_once_the_checkpoint_is_late() {
        let times_us = [0, PATIENCE_US, PATIENCE_US + 2 * DOUBLING_US];
        assert_eq!([30 << 20, 512 << 10].map(|bytes| granted(bytes, times_us)), [[5, 5, 20], [20, 20, 80]]);
    }

    #[test]
    fn a_cell_keeps_its_turn_until_it_is_written() {
        let mut cx = Context::for_tests();
        cx.bus.net.members = vec![cx.me].into_iter().collect();
        let mut turns = WritingTurns::new(&cx, 0);
        let mut ask = |cell| {
            turns.push(&cx, (cx.me, cell), usize::MAX, Saving::Needs(usize::MAX));
            turns.next(&cx).map(|((_, cell), _)| cell)
        };
        assert_eq!([0, 1, 0].map(&mut ask), [Some(0), None, Some(0)]);
        turns.on_written(0);
        assert!(matches!(turns.next(&cx), Some(((_, 1), _))));
    }
}
