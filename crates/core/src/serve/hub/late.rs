//! A reader must wait only for the cells that hold its own signals. So when a cell holds up a feed that readers of
//! other cells share, they part ways, and stay apart for a while.

use super::Hub;
use super::audience::ReaderGroup;
use super::feed::Feed;
use super::line::FeedPurpose;
use crate::program::plan::CellId;
use crate::protocol::feeds::FeedId;
use crate::types::Micros;
use crate::types::timeout::MEMORY_US;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct LateCells {
    /// When each was last reported.
    reported_us: BTreeMap<CellId, Micros>,
    now_us: Micros,
}

impl LateCells {
    pub fn advance(&mut self, now_us: Micros) {
        self.now_us = now_us;
        self.reported_us.retain(|_, reported_us| now_us < *reported_us + MEMORY_US);
    }

    pub fn has(&self, cell: &CellId) -> bool {
        self.reported_us.contains_key(cell)
    }

    pub fn clear(&mut self) {
        self.reported_us.clear();
    }
}

impl Hub {
    /// The one of its cells that was late most recently. Only groups with the same may share a feed of mixed cells.
    pub(super) fn late_cell(&mut self, group: &ReaderGroup) -> Option<CellId> {
        if self.late.reported_us.is_empty() {
            return None;
        }
        let cells = self.readers.cells(group.interest);
        cells.iter().filter_map(|cell| Some((self.late.reported_us.get(cell)?, *cell))).max().map(|(_, cell)| cell)
    }

    pub(super) fn on_late(&mut self, id: FeedId, cells: Vec<CellId>) {
        let is_current = |feed: &&mut Feed| Some(&feed.selection.program) == self.program.as_ref();
        let Some(feed) = self.feeds.get_mut(&id).filter(is_current) else { return };
        self.late.reported_us.extend(cells.iter().map(|&cell| (cell, self.late.now_us)));
        if matches!(feed.plan.purpose, FeedPurpose::Follow(Some(_))) {
            return;
        }
        feed.retain(|reader| self.readers.is_open(reader));
        let is_unconcerned =
            |group: &ReaderGroup| !self.readers.cells(group.interest).iter().any(|it| cells.contains(it));
        if feed.audience.groups().iter().any(is_unconcerned) {
            self.cancel(id).into_iter().flat_map(Feed::into_groups).for_each(|group| self.place(group, false));
        }
    }
}
