//! Fetches a long log for a candidate, about once.
//!
//! Only the last waves can be in doubt, so only for those must each promise bring its fragments. All of a long log from
//! every node would be many times its size. Each block names its parent, so the saved ones before follow from the first
//! of those, and a few nodes suffice for them. They are asked by further requests for the same promise.

use crate::context::Context;
use crate::log::recovery::recover;
use crate::log::store::Store;
use crate::protocol::fragment::{Fragment, Pile};
use crate::protocol::holdings::{GAPS_MAX, Holdings, LogEnd};
use crate::types::timeout::RETRY;
use crate::types::{Micros, NodeId, Term, Wave};
use std::collections::{BTreeMap, BTreeSet};

/// Up to so many blobs' worth come with the promises, which spares a round trip.
const PROMISED_BLOBS_MAX: usize = 8;
/// A node that knows of no saved wave takes one this far before its newest for saved. Nodes that followed to the end
/// are no further apart.
const UNSAVED_WAVES: Wave = 64;
/// A small machine takes in fragments at least this fast, and makes a leader's log of them.
pub const FETCHED_BYTES_PER_US: usize = 25;
const READ_BYTES_PER_US: usize = 100;
/// An answer may be to an earlier request, so a wave is missing only once all were asked twice.
const PASSES: u32 = 2;

/// The log is known to be saved up to `saved`, or that is 0.
pub fn own_log_end(store: &Store, saved: Wave) -> LogEnd {
    let own = || store.fragments_after(store.checkpoint());
    let bytes = |it: &Fragment| it.bytes.len() * if it.index.is_some() { it.code.k.into() } else { 1 };
    let guess = own().next_back().map_or(0, |last| last.wave.saturating_sub(UNSAVED_WAVES));
    let block_bytes = own().map(bytes).sum::<usize>() / own().count().max(1);
    LogEnd { saved: if saved > 0 { saved } else { guess }, block_bytes: block_bytes.try_into().unwrap_or(u32::MAX) }
}

/// A candidate that was cut off goes by those who were not. It takes the least of theirs, which any of their promises proves.
pub fn best_log_end(own: LogEnd, told: impl Iterator<Item = LogEnd> + Clone) -> LogEnd {
    let latest = told.clone().map(|end| end.saved).max().unwrap_or(0);
    let recent = told.filter(|end| latest - end.saved <= UNSAVED_WAVES).min_by_key(|end| end.saved);
    recent.filter(|end| end.saved > own.saved).unwrap_or(own)
}

pub struct Gathering {
    /// The promises bring the waves after this one.
    pub through: Wave,
    /// By wave and origin.
    found: BTreeMap<(Wave, Term), Gathered>,
    /// The latest block that has yet to be found, once its origin is known.
    wanted: Option<(Wave, Term)>,
    /// The fragments of the later ones.
    proven: Vec<Fragment>,
    keepers: Vec<NodeId>,
    block_bytes: usize,
    window: WaveWindow,
}

#[derive(Default)]
struct Gathered {
    pile: Pile,
    fragments: Vec<Fragment>,
}

/// The waves that are being asked for.
#[derive(Default)]
struct WaveWindow {
    /// The first of them, or 0 before any.
    first: Wave,
    asked: BTreeSet<NodeId>,
    awaited: BTreeSet<NodeId>,
    until_us: Micros,
    rounds: u32,
    passes: u32,
}

pub enum GatheringStep {
    Wait,
    /// With the time that this may take.
    Ask(Vec<NodeId>, Holdings, Micros),
    /// The fragments of the saved blocks.
    Done(Vec<Fragment>),
    /// The next bid's promises are to bring all that follows this wave.
    Failed(Wave),
}

impl Gathering {
    /// `None` if the promises may as well bring all that `have` lacks. An earlier bid may have found that they must bring
    /// all after `limit`.
    pub fn new(
        cx: &Context,
        store: &Store,
        have: &Holdings,
        (end, limit): (LogEnd, Wave),
        keepers: &[NodeId],
    ) -> Option<Self> {
        let (checkpoint, members) = (store.checkpoint(), store.roster()?.members.len());
        let own = || store.fragments_after(checkpoint);
        let (through, block_bytes) =
            (end.saved.max(have.through).saturating_sub(1).min(limit), end.block_bytes as usize);
        // While many nodes were away, each got a whole copy.
        let promised_bytes =
            (checkpoint + 1..=through).filter(|&wave| have.lacks(wave)).count() * block_bytes * members;
        (promised_bytes > cx.settings.blob_bytes.saturating_mul(PROMISED_BLOBS_MAX)).then(|| {
            let (found, wanted, proven, window) = Default::default();
            let mut gathering = Self { through, found, wanted, proven, keepers: keepers.into(), block_bytes, window };
            own().filter(|it| it.wave <= through).for_each(|it| gathering.add(it.clone()));
            gathering
        })
    }

    /// How long it takes to make a leader of all that.
    pub fn reading_us(&self, checkpoint: Wave) -> Micros {
        (self.through.saturating_sub(checkpoint) as usize * self.block_bytes / READ_BYTES_PER_US) as Micros
    }

    pub fn on_promise(&mut self, from: NodeId, fragments: &mut Vec<Fragment>) {
        self.window.awaited.remove(&from);
        let through = self.through;
        fragments.extract_if(.., |it| it.wave <= through).for_each(|it| self.add(it));
    }

    fn add(&mut self, fragment: Fragment) {
        if self.wanted.is_none_or(|(wave, _)| fragment.wave <= wave) {
            let found = self.found.entry((fragment.wave, fragment.origin)).or_default();
            if found.pile.code().is_none() {
                found.pile.add(fragment.clone());
                found.fragments.push(fragment);
            }
        }
    }

    /// Call it only once the `promisers` suffice for a mandate. `tail` is what they have brought of the later waves.
    pub fn advance(
        &mut self,
        cx: &Context,
        (checkpoint, saved): (Wave, Wave),
        tail: &[Fragment],
        promisers: impl Iterator<Item = NodeId>,
    ) -> GatheringStep {
        if checkpoint >= self.through {
            return GatheringStep::Done(vec![]);
        }
        if self.wanted.is_none() {
            // Of a wave that is saved, that block has the highest ballot, whatever came before it.
            let recovered = recover(self.through, tail.iter().cloned());
            match recovered.blocks.first().filter(|_| recovered.saved.max(saved) > self.through) {
                Some(first) => self.wanted = Some((self.through, first.parent)),
                None => return GatheringStep::Failed(self.through.saturating_sub(GAPS_MAX as Wave)),
            }
        }
        while let Some(key @ (wave, _)) = self.wanted.filter(|(wave, _)| *wave > checkpoint) {
            let Some(found) = self.found.get_mut(&key).filter(|it| it.pile.code().is_some()) else {
                return self.ask(cx, checkpoint, key, promisers);
            };
            self.wanted = Some((wave - 1, found.fragments[0].parent));
            self.proven.append(&mut found.fragments);
            self.found.remove(&key);
        }
        GatheringStep::Done(std::mem::take(&mut self.proven))
    }

    /// How many more fragments a wave takes, as far as that is known. A block that is not the wanted one may do for an earlier wave.
    fn short(&self, wave: Wave, wanted: (Wave, Term)) -> usize {
        let rivals = self.found.range((wave, Term::NONE)..).take_while(|(key, _)| key.0 == wave);
        let short = |found: &Gathered| match (found.pile.code(), found.fragments.last()) {
            (None, Some(last)) => usize::from(last.code.k).saturating_sub(found.fragments.len()).max(1),
            _ => 0,
        };
        rivals.filter(|(key, _)| wave < wanted.0 || **key == wanted).map(|(_, found)| short(found)).min().unwrap_or(1)
    }

    /// Asks a keeper, and then ever more of the nearest.
    fn ask(
        &mut self,
        cx: &Context,
        checkpoint: Wave,
        wanted: (Wave, Term),
        promisers: impl Iterator<Item = NodeId>,
    ) -> GatheringStep {
        let is_new = self.window.first == 0 || wanted.0 < self.window.first;
        if !is_new && !self.window.awaited.is_empty() && cx.mono_us() < self.window.until_us {
            return GatheringStep::Wait;
        }
        let waves = (if is_new { checkpoint + 1 } else { self.window.first.max(checkpoint + 1) })..=wanted.0;
        let lacking = waves.rev().map(|wave| (wave, self.short(wave, wanted))).filter(|&(_, short)| short > 0);
        let lacking = BTreeMap::from_iter(lacking.take(GAPS_MAX));
        if is_new {
            self.window =
                WaveWindow { first: lacking.keys().copied().min().unwrap_or(wanted.0), ..WaveWindow::default() };
        }
        let (window, mut nodes) = (&mut self.window, Vec::from_iter(promisers.filter(|&node| node != cx.me)));
        if nodes.iter().all(|node| window.asked.contains(node)) {
            window.passes += 1;
            window.asked.clear();
            if window.passes >= PASSES {
                return GatheringStep::Failed(0);
            }
        }
        nodes.retain(|node| !window.asked.contains(node));
        nodes.sort_by_key(|node| {
            let is_stalled = cx.bus.net.is_stalled(*node);
            (is_stalled, !self.keepers.contains(node), cx.bus.net.round_trip_us(*node).unwrap_or(Micros::MAX))
        });
        let short = lacking.values().copied().min().filter(|_| window.rounds > 0).unwrap_or(1);
        nodes.truncate((short + short / 4).max(1 << window.rounds.min(u16::BITS)));
        let patience_us = cx.allow(RETRY) + (lacking.len() * self.block_bytes / FETCHED_BYTES_PER_US) as Micros;
        window.asked.extend(&nodes);
        (window.awaited, window.until_us) = (nodes.iter().copied().collect(), cx.mono_us() + patience_us);
        window.rounds += 1;
        GatheringStep::Ask(nodes, Holdings::all_but(lacking.into_keys()), patience_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_candidate_that_was_cut_off_takes_the_logs_end_from_those_who_were_not() {
        let end = |saved| LogEnd { saved, block_bytes: saved as u32 };
        let told = [100, 100, 2500, 3998, 4000, 3995].map(end);
        let best = |own| best_log_end(end(own), told.into_iter());
        assert_eq!([0, 100, 3997].map(best), [3995, 3995, 3997].map(end));
        assert_eq!(best_log_end(end(100), [].into_iter()), end(100));
    }
}
