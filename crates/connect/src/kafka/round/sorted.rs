//! Cuts a sorted round into batches. A row is judged only here, so each is either counted or listed by the batch that
//! passes it, however the graph changes meanwhile.

use super::doubts::RoundDoubts;
use super::spill::{Merged, Shelf};
use super::{Rank, Ranked, SavedTo, Shelved, rivals};
use crate::aside::Entry;
use crate::catalog::Catalog;
use crate::ingest::Draft;
use crate::route::Route;
use crate::row::{Row, UPDATE_BYTES};
use anyhow::Result;
use std::collections::HashMap;
use wavefront_graph::Merge;

/// Of a batch's records that are set aside.
const LISTED_BYTES_MAX: usize = 16 << 20;
/// Of more values for one reading, those that a later one of their partition replaces are not sent.
const GROUP_BYTES_MAX: usize = 64 << 10;

pub struct SortedRound<'a> {
    routes: &'a [Route],
    rest: Merged,
    /// How many records the round had when it was first read.
    records: u64,
    /// What is left out of the rest. An undated update's rank depends on earlier records, so once compaction has taken
    /// some, it no longer tells whether the update has counted. Those that may count again are then all sent.
    skipped_to: Option<Rank>,
    /// What comes before the rest, with the next one last.
    ahead: Vec<Ranked>,
    /// What the batch under way has.
    taken: Vec<Ranked>,
    list: List<'a>,
}

/// Lists each record once, though its bad readings may lie in many batches.
struct List<'a> {
    routes: &'a [Route],
    shelf: Shelf,
    doubts: RoundDoubts,
    /// What earlier processes had saved.
    inherited_to: Option<Rank>,
    /// By their places on the shelf, the graphs by which saved batches have listed records, and the batch under way.
    listed: HashMap<u64, (u64, u32)>,
    listing: HashMap<u64, (u64, u32)>,
}

impl<'a> SortedRound<'a> {
    pub(super) fn new(
        routes: &'a [Route],
        rest: Merged,
        shelf: Shelf,
        doubts: RoundDoubts,
        read: u64,
        saved_to: Option<SavedTo>,
    ) -> Self {
        let (inherited_to, records) = (saved_to.map(|it| it.rank), saved_to.map_or(read, |it| it.records));
        let skipped_to = inherited_to.filter(|_| read == records);
        let list = List { routes, shelf, doubts, inherited_to, listed: HashMap::new(), listing: HashMap::new() };
        Self { routes, rest, records, skipped_to, ahead: vec![], taken: vec![], list }
    }

    /// The next batch of about this size, and how far it saves the round unless it ends it. It begins where the last
    /// one did, until that is confirmed.
    pub fn draft(&mut self, catalog: &Catalog, bytes_max: usize) -> Result<(Draft, Option<SavedTo>)> {
        self.ahead.extend(self.taken.drain(..).rev());
        self.list.listing.clear();
        let (mut draft, mut bytes, mut listed_bytes) = (Draft::default(), 0, 0);
        while bytes < bytes_max && listed_bytes < LISTED_BYTES_MAX && self.has_more()? {
            let start = self.taken.len();
            bytes += self.take_group(catalog)?;
            listed_bytes += self.judge(start, catalog, &mut draft)?;
        }
        let has_more = self.has_more()?;
        let rank = self.taken.last().map(|last| last.rank).max(self.list.inherited_to).filter(|_| has_more);
        Ok((draft, rank.map(|rank| SavedTo { rank, records: self.records })))
    }

    pub fn confirm(&mut self) {
        self.taken.clear();
        self.list.listed.extend(self.list.listing.drain());
    }

    fn has_more(&mut self) -> Result<bool> {
        while self.ahead.is_empty()
            && let Some(mut item) = self.rest.next::<Ranked>()?
        {
            item.row.iter_mut().for_each(|row| row.take_back(&self.list.doubts.unconfirmed));
            self.ahead.extend(Some(item).filter(|item| Some(item.rank) > self.skipped_to));
        }
        Ok(!self.ahead.is_empty())
    }

    /// Takes what may not be parted: the undated updates of a record, or the values of a reading. Tells their size.
    fn take_group(&mut self, catalog: &Catalog) -> Result<usize> {
        let mut bytes = 0;
        loop {
            let item = self.ahead.pop().expect("there is more");
            let has_more = self.has_more()?;
            let next = self.ahead.last().filter(|next| has_more && item.goes_with(next, catalog));
            let is_last = next.is_none();
            if bytes < GROUP_BYTES_MAX || !next.is_some_and(|next| item.yields_to(next, self.routes, catalog)) {
                bytes += item.row.as_ref().map_or(UPDATE_BYTES, Row::bytes);
                self.taken.push(item);
            }
            if is_last {
                return Ok(bytes);
            }
        }
    }

    /// Puts the group that begins here into the batch. Tells the size of the records that it has listed.
    fn judge(&mut self, start: usize, catalog: &Catalog, draft: &mut Draft) -> Result<usize> {
        let (group, mut readings, mut listed_bytes) = (&self.taken[start..], vec![], 0);
        let has_rivals = group.iter().any(|item| item.rank.partition != group[0].rank.partition);
        for item in group {
            match item.row.as_ref().map(|row| (row, self.list.doubts.update((item.rank, row), self.routes, catalog))) {
                Some((row, Ok(update))) if has_rivals => readings.push((item.rank, row, update)),
                Some((_, Ok(update))) => draft.updates.push(update),
                _ => listed_bytes += self.list.add(item, catalog, draft)?,
            }
        }
        rivals::judge(readings, self.routes, draft);
        Ok(listed_bytes)
    }
}

impl Ranked {
    fn goes_with(&self, next: &Self, catalog: &Catalog) -> bool {
        let reading = |Rank { time_ms, meter, revision, .. }| (time_ms, meter, revision);
        reading(self.rank) == reading(next.rank)
            && match &self.row {
                Some(row) if row.date.is_some() => {
                    catalog.find(&row.source).is_ok_and(|it| it.merge != Some(Merge::Sum))
                }
                _ => self.shelved_at == next.shelved_at,
            }
    }

    fn yields_to(&self, next: &Self, routes: &[Route], catalog: &Catalog) -> bool {
        let reading = |item: &Self| {
            let (update, _) = item.row.as_ref()?.update(routes, catalog).ok()?;
            Some((item.rank.partition, update.source, update.key, update.at_ms?, update.until_ms))
        };
        reading(self).is_some_and(|own| Some(own) == reading(next))
    }
}

impl List<'_> {
    /// Lists the record of an item that does not count, with all its causes. Tells how much that added.
    fn add(&mut self, item: &Ranked, catalog: &Catalog, draft: &mut Draft) -> Result<usize> {
        let listed_by = self.listing.get(&item.shelved_at).or(self.listed.get(&item.shelved_at));
        if listed_by == Some(&catalog.edition()) {
            return Ok(0);
        }
        let Shelved { message, mut causes, mut rows } = self.shelf.get(item.shelved_at)?;
        // The readings that made no row come before all rows.
        let mut was_counted = listed_by.is_some() || !causes.is_empty() && item.row.is_some();
        for (rank, row) in &mut rows {
            row.take_back(&self.doubts.unconfirmed);
            if let Err(cause) = self.doubts.update((*rank, row), self.routes, catalog) {
                was_counted |= Some(*rank) <= self.inherited_to;
                causes.push(cause);
            }
        }
        if rows.iter().any(|(rank, _)| *rank > item.rank) {
            self.listing.insert(item.shelved_at, catalog.edition());
        }
        draft.unusable += i64::from(!was_counted);
        draft.aside.push(Entry::new(&message, causes));
        Ok(message.payload.len())
    }
}
