//! What a wave's board has only under past rules.

use crate::engine::author::ports::reads::Reads;
use crate::engine::author::view::typed;
use crate::past::formula::{Leaf, OldFormula, Tuner};
use crate::past::graph::totals::Followed;
use crate::past::history::{Earlier, Recalled};
use crate::{Change, Data, InputView, Value};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct OldBoard {
    /// For the reactor that runs: the readings of its [former prices](crate::Graph::former_prices).
    pub(super) former_prices: Vec<Change<Value>>,
    /// By slot, for the inputs that are read over time.
    pub(super) formulas: BTreeMap<u32, OldFormula>,
    /// For the formulas that those had in earlier graphs.
    pub(super) tuner: Option<Tuner>,
    /// While new reactors start, and in a graph's first wave: by the hash of its name, what a source remembers that may be new to a `History`.
    pub(super) recalled: BTreeMap<u64, Recalled>,
    /// By slot, for the inputs of `so_far` and `close`.
    pub(super) followed: BTreeMap<u32, Followed>,
    /// While new reactors start, by slot, for the inputs that they read over time.
    pub(super) earlier: BTreeMap<u32, Earlier>,
    /// In a graph's first wave, by slot: see [`InputView::recent`](crate::InputView::recent).
    pub(super) recent: BTreeMap<u32, Recent>,
}

type Recent = Box<dyn Fn() -> Vec<Change<Value>> + Send + Sync>;

impl OldBoard {
    /// Whether the input in this slot is read over time, by readings that may come late.
    #[inline]
    pub fn has_leaves(&self, slot: u32) -> bool {
        self.formulas.get(&slot).is_some_and(|formula| formula.leaves().next().is_some())
    }
}

impl<'a, T: Data, R: Reads> InputView<'a, T, R> {
    /// The last few updates of each key that its source had before this wave, by key and time, if a change of the graph
    /// has just made it an input. An undated one has its time as its `final_ms`.
    pub(super) fn recent(&self) -> Vec<Change<T>> {
        self.board.past.recent.get(&self.slot).map_or(Vec::new(), |recent| recent().iter().map(typed).collect())
    }

    #[inline]
    pub(super) fn formula(&self) -> Option<&'a OldFormula> {
        self.board.past.formulas.get(&self.slot)
    }

    pub(super) fn recalled(&self, leaf: &Leaf) -> Option<&'a Recalled> {
        self.board.past.recalled.get(&leaf.name_hash)
    }

    pub(super) fn followed(&self) -> Followed {
        self.board.past.followed.get(&self.slot).copied().unwrap_or_default()
    }

    #[inline]
    pub(super) fn former_prices(&self) -> &'a [Change<Value>] {
        &self.board.past.former_prices
    }

    pub(super) fn earlier(&self) -> Option<&'a Earlier> {
        self.board.past.earlier.get(&self.slot)
    }

    pub(super) fn tuner(&self) -> Option<&'a Tuner> {
        self.board.past.tuner.as_ref()
    }
}
