//! An edit by 0.4.0 made the graph forget which sources had left a bill's price before the upgrade. The bills' states
//! still have them, so they are asked before the graph leaves version 4.

use crate::model::graph::dates::{Annals, Dates};
use crate::past::seam::Recollections;
use crate::past::seam::stay_hash_of;
use crate::{Graph, Merge, RuleSet, SignalId};
use rustc_hash::FxHashMap;

impl Graph {
    /// The bills to ask for their [former stays](Self::former_stays), rising.
    #[doc(hidden)]
    pub fn to_relink(&self) -> Vec<SignalId> {
        let may_be_cut = self.rule_set() == RuleSet::Four
            && self.upgrade().is_some_and(|upgrade| upgrade.edited_ms.is_some())
            && !self.is_upgrade()
            && !self.has_inherited_prices();
        let reactors = self.ids().skip(self.source_count()).take_while(|_| may_be_cut);
        let is_plain = |&id: &SignalId| !self.has_own_kind(id) && self.space(id).is_none();
        reactors.filter(is_plain).filter(|&id| self.read_over_time(id).next().is_some()).collect()
    }

    /// Comes once it has left version 4.
    #[doc(hidden)]
    pub fn relinked(self, recollections: &Recollections) -> Self {
        let (mut annals, mut by_end) = (Annals::clone(&self.dates.annals), FxHashMap::default());
        let sources = || self.ids().take(self.source_count()).filter(|&id| self.space(id).is_none());
        for (&bill, recollection) in recollections {
            for &(end_ms, hash) in &recollection.stays {
                let by_hash = by_end.entry(end_ms).or_insert_with(|| {
                    let prices = sources().filter(|&id| self.merge(id) != Merge::Sum);
                    FxHashMap::from_iter(prices.map(|id| (stay_hash_of(&self, id, end_ms), id)))
                });
                annals.inherited_prices.extend(by_hash.get(&hash).map(|&source| (bill, source)));
            }
        }
        if annals.inherited_prices == self.dates.annals.inherited_prices {
            return self;
        }
        let (dates, lineage) = (Dates::new(annals.into(), self.settlement().cloned()), self.lineage);
        Self { dates, ..self }.with_lineage(lineage).marking_the_untraced(RuleSet::Four)
    }
}
