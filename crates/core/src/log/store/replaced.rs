//! Deletes segments that a refill has replaced, so that history does not take its room twice.
//!
//! A segment is *given up* if it is damaged, or if it is in a code that no longer suits the members and the disk has no
//! room for both, or if it has only a narrow cut that the first one has made needless again. All that rests on it then counts as a gap. It is still read until that is filled, and one in an old
//! code until enough others have the new one too. What rested on a deleted segment never counts again, since its blobs may
//! be gone. The summaries keep a *tombstone* for it.

use super::{Store, Stored};
use crate::context::Context;
use crate::protocol::cuts::{Runs, has_all, hold};
use crate::protocol::view::Recut;
use crate::types::Wave;
use crate::types::timeout::PROMISE;
use std::collections::BTreeSet;

/// A code that is too wide only while members are away may serve again. So it stays until the disk is this full, where
/// any other goes once so much is foreseen.
pub(super) fn crowded_by_narrowing(crowded_bytes: u64) -> u64 {
    crowded_bytes + crowded_bytes / 4
}

impl Store {
    /// Gives up the segments that are mostly of no use, if the history that is cut again would crowd the disk beside them.
    pub(super) fn give_up_outdated(&mut self, cx: &mut Context, crowded_bytes: u64) {
        let lasting_k_max = self.roster().map_or(0, |roster| roster.k_max());
        let Stored { index, blob_index, scrub, segment, .. } = &mut self.state;
        let Some(k_max) = index.k_max() else { return };
        let review = (k_max, self.synced.floor, *segment);
        if std::mem::replace(&mut self.reviewed, review) == review {
            return;
        }
        let mut outdated = index.outdated(blob_index.coded_states());
        outdated
            .retain(|it| it.last_wave <= self.synced.floor && scrub.seal(it.id).is_some() && !scrub.is_damaged(it.id));
        outdated.retain(|it| it.k > lasting_k_max || index.bytes() > crowded_by_narrowing(crowded_bytes));
        let new_bytes: u64 = outdated.iter().map(|it| it.bytes * it.k as u64 / (k_max as u64 / 2).max(1)).sum();
        if outdated.is_empty() || index.bytes() + new_bytes <= crowded_bytes {
            return;
        }
        for it in outdated {
            cx.debug("segment_outdated", String::new());
            scrub.damaged.insert(it.id);
            self.outdated.insert(it.id);
            // Others are excused on the strength of what it has saved.
            scrub.doubted_through = scrub.doubted_through.max(it.last_wave);
            let first = index.latest_before(it.id).unwrap_or(it.id);
            let last = scrub.past(it.id, it.last_wave).map_or(u64::MAX, |(past, _)| past);
            // Older blocks there came in a refill, each with its own blobs.
            index.give_up(it.id, first..=last, scrub.checkpoint_at(first));
            index.give_up(it.id, it.id..=it.id, 0);
        }
        index.recount();
    }

    /// Gives up the segments that have only cuts by slot of these waves, if it has their first cut too.
    pub fn give_up_surplus(&mut self, cx: &mut Context, waves: &Runs) {
        let recuts = BTreeSet::from_iter(self.state.ledger.recuts());
        let mut held = self.state.index.whole_in(|id| !recuts.contains(&id));
        self.first_cut().for_each(|(first, last)| hold(&mut held, first, last));
        let Stored { index, scrub, segment, .. } = &mut self.state;
        let is_needless = |&id: &u64| {
            let is_sealed = id < *segment && scrub.seal(id).is_some_and(|seal| seal.last_wave <= self.synced.floor);
            let is_spare = |(first, last)| has_all(waves, first, last) && has_all(&held, first, last);
            is_sealed && scrub.is_trusted(id) && index.waves_in(id).all(is_spare)
        };
        let needless = Vec::from_iter(recuts.into_iter().filter(is_needless));
        for &id in &needless {
            cx.debug("narrow_code_given_up", String::new());
            scrub.damaged.insert(id);
            self.outdated.insert(id);
            self.surplus.insert(id, cx.mono_us());
            index.give_up(id, id..=id, 0);
        }
        if !needless.is_empty() {
            index.recount();
        }
    }

    pub(super) fn given_up_bytes(&self) -> u64 {
        self.state.scrub.given_up().filter_map(|(id, _)| self.state.index.segment(id)).map(|it| it.bytes).sum()
    }

    pub(super) fn drop_replaced(&mut self, cx: &mut Context, kept: Wave, recut: Recut) {
        self.state.replaced.retain(|_, last_wave| *last_wave > kept);
        let Stored { scrub, index, checkpoint, .. } = &self.state;
        // A node without room for some of the history is not refilled with that.
        if scrub.damaged.is_empty() || self.budget.dropped_through() > kept {
            return;
        }
        let whole_through = self.gap(kept).map_or(*checkpoint, |(first, _)| first - 1);
        let recut_through = if Some(recut.k_max) <= index.k_max() { recut.through } else { 0 };
        let is_replaced = |&(id, last_wave): &(u64, Wave)| {
            let named_through = scrub.past(id, last_wave).map_or(*checkpoint, |(_, wave)| wave);
            // Other gaps may stay for as long as they are covered.
            let is_held = |(first, last): (Wave, Wave)| {
                last <= *checkpoint && self.gap(kept.max(first.saturating_sub(1))).is_none_or(|(gap, _)| gap > last)
            };
            let is_refilled = || named_through <= whole_through || index.given_up_for(id).all(is_held);
            let is_needless = match self.surplus.get(&id) {
                // No other block rests on it. The leader's word must be from after it has heard that this one is given up.
                Some(&since_us) => last_wave <= recut_through && cx.is_past(since_us, PROMISE),
                None => named_through <= recut_through || !self.outdated.contains(&id),
            };
            last_wave <= self.synced.floor && is_needless && index.newest_segment() > Some(id) && is_refilled()
        };
        for (id, last_wave) in Vec::from_iter(scrub.given_up().filter(is_replaced)) {
            self.delete(cx, id);
            self.state.replaced.insert(id, last_wave);
            self.owes_summary = true;
        }
    }
}
