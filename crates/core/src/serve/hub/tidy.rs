//! Keeps the feeds few: merges those of the same cells, narrows those whose readers have mostly left, and ends idle ones.
//!
//! A feed's signals never change. A *successor* is opened beside the old feeds, and takes their readers over with its
//! first frame, so nobody waits for it.

use super::Hub;
use super::audience::{self, Audience};
use super::feed::Feed;
use super::line::{FOLLOWERS, FeedPlan, FeedPurpose};
use crate::protocol::feeds::{FeedId, Wish};
use crate::types::timeout::TICK_US;
use crate::types::{Micros, Wave};
use std::collections::BTreeMap;

/// A feed that is further behind is still catching up, and would hold back the others.
const ABREAST_WAVES: Wave = 64;

#[derive(Default)]
pub struct Chores {
    pub has_cancelled: bool,
    /// Whether some feeds may be worth merging.
    has_rivals: bool,
    next_us: Micros,
}

impl Chores {
    pub fn deadline_us(&self) -> Micros {
        if self.has_cancelled || self.has_rivals { self.next_us } else { Micros::MAX }
    }
}

impl Hub {
    pub(super) fn tidy(&mut self, now_us: Micros) {
        if now_us < self.chores.deadline_us() {
            return;
        }
        if self.chores.has_cancelled {
            self.lines.retain(|id| self.readers.is_open(id));
            self.unasked.retain(|lookup| self.readers.is_open(lookup.group.readers[0].id));
            self.feeds.values_mut().for_each(|feed| feed.retain(|id| self.readers.is_open(id)));
        }
        self.chores = Chores { next_us: now_us + TICK_US, ..Chores::default() };
        self.end_idle();
        let mut by_plan = BTreeMap::<FeedPlan, Vec<FeedId>>::new();
        for (&id, feed) in self.feeds.iter().filter(|(_, feed)| Some(&feed.selection.program) == self.program.as_ref())
        {
            if let FeedPlan { purpose: purpose @ FeedPurpose::Follow(_), late, .. } = feed.plan.clone() {
                let late = late.filter(|cell| self.late.has(cell));
                by_plan.entry(FeedPlan { purpose, alone: None, late }).or_default().push(id);
            }
        }
        self.spans.retain(|cells| {
            let purpose = FeedPurpose::Follow(Some(cells.clone()));
            by_plan.keys().chain(self.lines.plans()).any(|plan| plan.purpose == purpose)
        });
        for (plan, ids) in by_plan {
            self.chores.has_rivals |= ids.len() > 1 || plan.late.is_some();
            self.merge(now_us, plan, ids);
        }
    }

    fn end_idle(&mut self) {
        let has_readers = |id: &FeedId| self.feeds.get(id).is_some_and(|feed| !feed.audience.groups().is_empty());
        let idle = self.feeds.iter().filter(|(id, feed)| !has_readers(id) && !feed.replaces.iter().any(has_readers));
        idle.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| drop(self.cancel(id)));
    }

    fn merge(&mut self, now_us: Micros, plan: FeedPlan, mut ids: Vec<FeedId>) {
        let feeds = &self.feeds;
        if ids.iter().any(|id| !feeds[id].replaces.is_empty()) {
            return;
        }
        ids.retain(|id| feeds[id].has_begun);
        let front = ids.iter().filter_map(|id| feeds[id].position).max();
        ids.retain(|id| feeds[id].position.map(|wave| wave + ABREAST_WAVES) >= front);
        let Some(host) = ids.iter().copied().max_by_key(|id| feeds[id].selection.signals.len()) else { return };
        ids.retain(|&guest| guest == host || !self.absorb(host, guest));

        let groups = ids.iter().flat_map(|id| self.feeds[id].audience.groups());
        let wanted: usize = groups.clone().map(|group| group.selection.signals.len()).sum();
        if ids.len() == 1 && 2 * wanted >= self.feeds[&host].selection.signals.len() {
            return;
        }
        let Some((selection, whole)) = audience::union(groups) else { return };
        let after = ids.iter().filter_map(|id| self.feeds[id].position).min();
        let request = self.watch(&selection, Wish::Follow(after));
        self.lines.charge(now_us, FOLLOWERS, &request);
        let mut successor = Feed::new(plan, selection, whole, after, Audience::default());
        successor.replaces = ids;
        let id = self.request(request);
        self.feeds.insert(id, successor);
    }

    /// Moves the guest's readers to the host and ends the guest, if the host has all that they are owed.
    fn absorb(&mut self, host: FeedId, guest: FeedId) -> bool {
        let (Some(to), Some(from)) = (self.feeds.get(&host), self.feeds.get(&guest)) else { return false };
        let fits = to.position <= from.position && from.audience.groups().iter().all(|group| to.covers(group));
        if let Some(groups) = self.feeds.get_mut(&guest).filter(|_| fits).map(Feed::take_groups) {
            self.feeds.entry(host).and_modify(|feed| groups.for_each(|group| feed.adopt(group)));
            self.cancel(guest);
        }
        fits
    }

    /// For each frame of a feed, before it is dealt out.
    pub(super) fn begin(&mut self, id: FeedId) {
        let Some(feed) = self.feeds.get_mut(&id).filter(|feed| !feed.has_begun) else { return };
        self.chores.has_rivals |= matches!(feed.plan.purpose, FeedPurpose::Follow(_));
        for old in std::mem::take(&mut feed.replaces) {
            self.absorb(id, old);
        }
    }
}
