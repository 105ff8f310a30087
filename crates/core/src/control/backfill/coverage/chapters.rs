//! The history is judged in *chapters*, and a chapter again only if something that it rests on has changed.
//!
//! Under load each member misses some waves, so a judgement of all takes as long as the history is. And while the members
//! change, one is wanted in every tick.

use super::{CoverageRoll, Due, Shortfall};
use crate::protocol::codes::{PAGE_WAVES, differing_pages};
use crate::protocol::cuts::{Runs, hold};
use crate::types::Wave;
use fixedbitset::FixedBitSet;
use std::collections::{BTreeMap, BTreeSet};

/// No chapter spans two pages of codes.
const CHAPTER_WAVES: Wave = PAGE_WAVES / 4;

/// By their first and last waves.
pub(super) type Chapters = BTreeMap<(Wave, Wave), Chapter>;

#[derive(Default)]
pub(super) struct Chapter {
    pub shortfalls: Vec<Shortfall>,
    /// The members that may have lost a wave that is short of holders.
    pub unexcused: FixedBitSet,
    pub uncovered: Runs,
    pub needs_recuts: Runs,
    pub due: Vec<Due>,
    /// Each lies beyond all waves if it holds for the whole chapter.
    pub held_through: Wave,
    pub audited_through: Wave,
    /// The members that had finished their audits.
    pub audited: FixedBitSet,
}

impl Chapter {
    pub fn stands_for(&self, audited: &FixedBitSet) -> bool {
        self.audited == *audited || (self.audited_through == Wave::MAX && self.audited.is_subset(audited))
    }
}

pub(super) fn bounds(roll: &CoverageRoll) -> impl Iterator<Item = (Wave, Wave)> {
    let starts = (roll.first / CHAPTER_WAVES..=roll.last / CHAPTER_WAVES).map(|nth| nth * CHAPTER_WAVES);
    let all = starts.map(|start| (start.max(roll.first), roll.last.min(start + CHAPTER_WAVES - 1)));
    all.filter(|(first, last)| first <= last)
}

/// Keeps those of the old roll's chapters that the new one says the same of, audits aside.
pub(super) fn forget_changed(chapters: &mut Chapters, old: &CoverageRoll, new: &CoverageRoll) {
    let terms = |roll: &CoverageRoll| {
        let ids = Vec::from_iter(roll.rows.iter().map(|row| row.id));
        (roll.k, roll.k_max, roll.has_leaver, roll.knows_codes, roll.members(), ids)
    };
    if terms(old) != terms(new) {
        return chapters.clear();
    }
    let mut changed = Runs::new();
    let mut between = |a: Wave, b: Wave| (a != b).then(|| hold(&mut changed, a.min(b), a.max(b) - 1));
    between(old.steady_from, new.steady_from);
    between(old.awaited_from, new.awaited_from);
    differing_pages(&old.fits, &new.fits).for_each(|page| _ = between(page, page + PAGE_WAVES));
    for (was, is) in old.rows.iter().zip(&new.rows) {
        if (was.sound_from, &was.stock) != (is.sound_from, &is.stock) {
            let (was, is, none) = (old.words(was), new.words(is), Runs::new());
            for word in BTreeSet::from_iter(was.keys().chain(is.keys())) {
                let [was, is] = [&was, &is].map(|words| words.get(word).map_or(&none, |runs| runs));
                differing_edges(was, is).chunks_exact(2).for_each(|pair| _ = between(pair[0], pair[1]));
            }
        }
    }
    chapters.retain(|&(first, last), _| changed.range(..=last).next_back().is_none_or(|(_, &end)| end < first));
}

/// In order. Each pair encloses waves that only one of the two has.
fn differing_edges(a: &Runs, b: &Runs) -> Vec<Wave> {
    let (mut edges, mut b) = (vec![], b.iter().peekable());
    let mut add = |(&first, &last): (&Wave, &Wave)| edges.extend([first, last.saturating_add(1)]);
    for run in a {
        std::iter::from_fn(|| b.next_if(|other| *other < run)).for_each(&mut add);
        if b.next_if_eq(&run).is_none() {
            add(run);
        }
    }
    b.for_each(add);
    edges.sort_unstable();
    edges
}
