//! Keeps every stripe that a checkpoint needs on enough disks. `journal/cold-pages.md` has the rule, and why it holds.
//!
//! A coding is *needed* if the catalog of the latest saved checkpoint lists it, or that of a later one in the log. It is
//! *covered* if `k` fragments are left whichever minority of either side is lost.

mod audit;
mod census;
mod founding;
mod judgement;
mod recoding;
mod repairs;
mod seals;
mod steps;

pub use founding::FirstStripes;
pub use steps::SavedStripes;

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::protocol::catalog::{Catalog, Stripe};
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::stripe::{Coding, StripeId, StripeVerdict};
use crate::types::roster::Incarnation;
use crate::types::rules::code_fits;
use crate::types::{Micros, NodeId, Term, Wave};
use census::{Roll, StripeCensus};
use judgement::Judgement;
use recoding::Recoding;
use repairs::StripeRepairs;
use seals::Seals;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Between two judgements that may wait, for each coding. That is some ten times what one takes.
const JUDGING_US_PER_CODING: Micros = 2;

pub struct Stripes {
    /// That of the latest saved checkpoint. As the term begins it is that of the last in the log, which this term saves.
    saved: Arc<Catalog>,
    /// That of the checkpoint that is on its way into the log.
    written: Option<Arc<Catalog>>,
    /// The codings of both, in order of name.
    needed: Vec<Coding>,
    /// The last wave of the inherited log, and the wave of the inherited catalog's checkpoint until that log is saved.
    inherited_through: Wave,
    doubt: Option<Wave>,
    verdict: Option<StripeVerdict>,
    /// The runs that the last leader called whole. They stay so until this one can judge, or until that time.
    inherited: (BTreeSet<(NodeId, Incarnation)>, Micros),
    next_name: StripeId,
    census: StripeCensus,
    /// The new side of the change of the members that waits to begin.
    next_side: Option<Vec<NodeId>>,
    judgement: Judgement,
    /// What that rests on, unless more than the members has changed since, and when it was made.
    judged: Option<Roll>,
    was_calm: bool,
    judged_us: Micros,
    has_news: bool,
    seals: Seals,
    /// After a stripe has failed, pages go into blobs until then.
    rest_us: Micros,
    repairs: StripeRepairs,
    recoding: Recoding,
}

impl Stripes {
    /// `newest` is the last checkpoint that is whole in the log, which ends with wave `last`. An earlier leader may have
    /// saved it, and nodes may have deleted by it.
    pub fn new(cx: &Context, term: Term, (newest, last): (&Checkpoint, Wave), peers: &Peers) -> Self {
        let mut stripes = Self {
            saved: newest.catalog.clone(),
            written: None,
            needed: vec![],
            inherited_through: last,
            doubt: Some(newest.wave),
            verdict: None,
            inherited: (peers.whole_runs(), cx.mono_us() + cx.allow(crate::types::timeout::PROMISE)),
            // A founder has given out names already.
            next_name: StripeId { term, number: 0 }.max(newest.catalog.horizon),
            census: StripeCensus::default(),
            next_side: None,
            judgement: Judgement::default(),
            judged: None,
            was_calm: false,
            judged_us: 0,
            has_news: false,
            seals: Seals::default(),
            rest_us: 0,
            repairs: StripeRepairs::default(),
            recoding: Recoding::default(),
        };
        stripes.on_catalogs_changed();
        stripes
    }

    fn newest(&self) -> &Catalog {
        self.written.as_ref().unwrap_or(&self.saved)
    }

    fn on_catalogs_changed(&mut self) {
        self.needed = self.written.iter().chain([&self.saved]).flat_map(|catalog| catalog.codings()).collect();
        self.needed.sort();
        self.needed.dedup();
        (self.judged, self.has_news) = (None, true);
    }

    /// Makes the catalog of a checkpoint that is about to go into the log. Returns whether it may: each new stripe that
    /// it names must be under way, and covered.
    fn take_in(&mut self, cx: &mut Context, draft: &mut Checkpoint, roll: &Roll) -> bool {
        let mut named: BTreeSet<StripeId> = draft.states().flat_map(|state| state.stripes.iter()).collect();
        let oldest = draft.earlier.first().map_or(draft.wave, |bookmark| bookmark.wave).max(self.saved.oldest);
        let mut stripes = BTreeMap::new();
        for &Stripe { coding, retired } in &self.saved.stripes {
            let retired = (!named.remove(&coding.id)).then(|| retired.unwrap_or(draft.wave));
            if retired.is_none_or(|retired| retired > oldest) {
                stripes.insert(coding.id, Stripe { coding, retired });
            }
        }
        let (kept, seals) = (stripes.len(), std::mem::take(&mut self.seals));
        for coding in seals.codings().filter(|&coding| roll.covers(coding) && named.remove(&coding.id)) {
            stripes.insert(coding.id, Stripe { coding, retired: None });
        }
        if !named.is_empty() {
            return false;
        }
        let recoded = self.recoding.swap(&mut stripes, roll);
        let counts = [stripes.len() - kept, recoded, self.saved.stripes.len() - kept];
        for (event, count) in ["stripes_sealed", "stripes_recoded", "stripes_expired"].into_iter().zip(counts) {
            if count > 0 {
                cx.debug(event, format!("{count} in the checkpoint of wave {}", draft.wave));
            }
        }
        let horizon = self.horizon();
        draft.catalog = Catalog { stripes: stripes.into_values().collect(), horizon, oldest }.into();
        self.written = Some(draft.catalog.clone());
        if crate::types::planted!(cx, UnsavedCatalogSweeps) {
            self.verdict = Some(draft.catalog.verdict(draft.wave));
        }
        self.on_catalogs_changed();
        true
    }

    /// No checkpoint that is yet to be made takes in a name below this.
    fn horizon(&self) -> StripeId {
        let under_way = self.recoding.pending().chain(self.seals.codings());
        under_way.map(|coding| coding.name).fold(self.next_name, StripeId::min)
    }

    /// `latest` is the checkpoint that has just been saved, if any.
    pub fn on_saved(&mut self, saved: Wave, latest: Option<&Checkpoint>) {
        if let Some(wave) = self.doubt.take_if(|_| self.inherited_through <= saved) {
            (self.verdict, self.has_news) = (Some(self.saved.verdict(wave)), true);
        }
        if let Some(latest) = latest
            && let Some(catalog) = self.written.take_if(|written| Arc::ptr_eq(written, &latest.catalog))
        {
            let verdict = catalog.verdict(saved);
            // The nodes are told only one that says something new.
            self.verdict.take_if(|old| (&old.listed, old.horizon) != (&verdict.listed, verdict.horizon));
            self.verdict.get_or_insert(verdict);
            self.saved = catalog;
            self.on_catalogs_changed();
        }
        // Until then a later leader may find a checkpoint of an earlier one, which names that one's stripes.
        if saved > self.inherited_through {
            self.disown(saved);
        }
    }

    /// Has the nodes delete the stripes that were given up. The next checkpoint may need their room.
    fn disown(&mut self, saved: Wave) {
        let (horizon, told) = (self.horizon(), self.verdict.as_ref().map(|verdict| verdict.horizon));
        if horizon > self.newest().horizon && Some(horizon) > told {
            let listed = self.needed.iter().map(|coding| coding.name).collect();
            (self.verdict, self.has_news) = (Some(StripeVerdict { wave: saved, listed, horizon }), true);
        }
    }

    /// With `may_wait`, a large catalog is judged again only after a while. That is like a report that comes late.
    fn judge(&mut self, cx: &Context, roll: &Roll, (is_calm, may_wait): (bool, bool)) {
        let is_resting = may_wait && cx.since(self.judged_us) < self.needed.len() as Micros * JUDGING_US_PER_CODING;
        if self.judged.as_ref().is_some_and(|judged| (judged == roll && self.was_calm == is_calm) || is_resting) {
            return;
        }
        (self.judgement, self.judged, self.judged_us) =
            (Judgement::new(&self.needed, roll), Some(roll.clone()), cx.mono_us());
        self.was_calm = is_calm;
        self.recoding.review(self.written.as_ref().unwrap_or(&self.saved), roll, is_calm);
        if self.doubt.is_none() && roll.0.iter().all(|row| !row.is_up() || row.listing.is_some()) {
            self.inherited.0.clear();
        }
    }

    /// Whether the stripes let this run of a node be a replica.
    pub fn excuses(&self, cx: &Context, run: (NodeId, Incarnation)) -> bool {
        self.needed.is_empty()
            || (self.doubt.is_none() && self.judgement.excused.contains(&run))
            || (cx.mono_us() < self.inherited.1 && self.inherited.0.contains(&run))
            || crate::types::planted!(cx, LackingNodesAreReplicas)
    }

    /// No smaller side can cover all that is needed.
    pub fn members_min(&self) -> usize {
        let k = self.needed.iter().map(|coding| coding.k.into()).max().unwrap_or(1);
        (1..=2 * k).rev().take_while(|&n| code_fits(n, k)).last().unwrap_or(2 * k)
    }

    /// What the new stripes of the checkpoint that is being collected have drawn, and the disks hold already. It is
    /// counted in bytes of a state with this `k`.
    pub fn covered_bytes(&self, k: usize) -> usize {
        self.seals.covered().map(|coding| coding.share_bytes() as usize * k).sum()
    }

    /// For a checkpoint that is too large. Returns whether it had new stripes. Those may have failed, or only repacked
    /// others, so the next try has none.
    pub fn on_too_large(&mut self, cx: &Context) -> bool {
        let has_any = self.seals.codings().next().is_some();
        if has_any {
            self.rest_us = cx.mono_us() + crate::types::timeout::MEMORY_US;
        }
        has_any
    }

    /// What each disk gains once no code is wider than `k_max`, if those that are get `k`.
    pub fn growth_bytes(&self, k_max: usize, k: usize) -> u64 {
        let misfits = self.newest().codings().filter(|coding| usize::from(coding.k) > k_max);
        misfits.map(|old| Coding { k: k as u16, ..old }.share_bytes() - old.share_bytes()).sum()
    }

    /// History cannot start before this wave, as stripes of the checkpoints before it are deleted or lost.
    pub fn oldest(&self) -> Wave {
        let lost = self.lost().filter_map(|id| self.saved.get(id)?.retired);
        lost.fold(if self.doubt.is_none() { self.saved.oldest } else { 0 }, Wave::max)
    }

    pub fn lost(&self) -> impl Iterator<Item = StripeId> {
        self.judgement.lost.iter().copied().filter(|_| self.doubt.is_none() && !self.needed.is_empty())
    }

    fn grant(next_name: &mut StripeId) -> StripeId {
        std::mem::replace(next_name, next_name.next())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_change_has_the_stripes_judged_again() {
        let (mut cx, roll) = (Context::for_tests(), Roll::default());
        let mut stripes =
            Stripes::new(&cx, Term::default(), (&Checkpoint::for_tests(10, vec![]), 20), &Peers::default());
        let were_judged = [false, false, true, true].map(|is_calm| {
            cx.now.mono_us += 1;
            stripes.judge(&cx, &roll, (is_calm, true));
            stripes.judged_us == cx.mono_us()
        });
        assert_eq!(were_judged, [true, false, true, false]);
    }

    #[test]
    fn stripes_that_are_given_up_are_condemned_without_a_checkpoint() {
        let (cx, term) = (Context::for_tests(), Term::default().next(0));
        let mut stripes = Stripes::new(&cx, term, (&Checkpoint::for_tests(10, vec![]), 20), &Peers::default());
        let (earlier_terms, name) = (StripeId::default(), Stripes::grant(&mut stripes.next_name));
        let condemned = |stripes: &mut Stripes, saved| {
            stripes.on_saved(saved, None);
            [earlier_terms, name].map(|name| stripes.verdict.as_ref().unwrap().condemns(name))
        };
        stripes.seals.begin((cx.me, 0), vec![(0, Coding { name, id: name, k: 1, len: 9 })]);
        assert_eq!([20, 21].map(|saved| condemned(&mut stripes, saved)), [[false; 2], [true, false]]);
        stripes.seals = Seals::default();
        assert_eq!(condemned(&mut stripes, 22), [true; 2]);
    }
}
