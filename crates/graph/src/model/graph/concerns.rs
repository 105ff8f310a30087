//! Whose amounts a keyed price or mapping concerns. It reads their sources, to tell whether a key's have expired.

use crate::{Graph, SignalId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Concern {
    /// Sources of its own space, rising.
    meters: Vec<SignalId>,
    /// It also concerns amounts of other keys, or of plain signals.
    pub has_others: bool,
}

impl Graph {
    /// `None` unless it is a keyed source that is read over time.
    pub(crate) fn concern(&self, source: SignalId) -> Option<&Concern> {
        self.space(source).and_then(|_| self.demands().concerns.get_or_init(|| self.find_concerns()).get(&source))
    }

    /// Whoever holds a part of a keyed source also holds that part of these.
    pub(crate) fn meters_of_price(&self, source: SignalId) -> &[SignalId] {
        self.concern(source).map_or(&[], |concern| &concern.meters)
    }

    /// The same, if they have all amounts that it concerns.
    #[doc(hidden)]
    pub fn all_meters_of_price(&self, source: SignalId) -> Option<&[SignalId]> {
        self.concern(source).filter(|concern| !concern.has_others).map(|concern| &concern.meters[..])
    }

    fn find_concerns(&self) -> BTreeMap<SignalId, Concern> {
        let prices = self.parted_ids().filter(|&id| self.is_source(id) && self.is_price_source(id));
        let mut concerns = BTreeMap::from_iter(prices.map(|id| (id, Concern::default())));
        for reader in self.parted_ids().filter(|&id| self.has_dated_wiring(id)) {
            let sources = self.sources_of_prices(reader);
            let own = if sources.is_empty() { Concern::default() } else { self.sources_of_amounts(reader) };
            for (source, concern) in concerns.iter_mut().filter(|(source, _)| sources.contains(source)) {
                let is_aligned = self.space(*source) == self.gathered_space(reader).or(self.space(reader));
                concern.has_others |= own.has_others || !is_aligned;
                concern.meters.extend(own.meters.iter().filter(|_| is_aligned));
                concern.meters.sort_unstable();
                concern.meters.dedup();
            }
        }
        concerns
    }

    fn sources_of_prices(&self, reader: SignalId) -> BTreeSet<SignalId> {
        let (mut sources, mut seen, mut unvisited) = (BTreeSet::new(), BTreeSet::new(), vec![reader]);
        while let Some(id) = unvisited.pop() {
            for (_, price) in self.price_uses(id) {
                sources.extend(&price.sources);
                unvisited.extend(price.lookups.iter().filter(|&&lookup| seen.insert(lookup)));
            }
        }
        sources
    }

    fn sources_of_amounts(&self, reader: SignalId) -> Concern {
        let (mut found, mut seen, mut unvisited) = (Concern::default(), BTreeSet::new(), vec![reader]);
        while let Some(id) = unvisited.pop() {
            for input in self.meters(id).chain(self.reseated(id)).filter(|&input| seen.insert(input)) {
                if self.space(input).is_none() || self.gathers(input) {
                    found.has_others = true;
                } else if !self.is_source(input) {
                    unvisited.push(input);
                } else if !self.is_price_source(input) {
                    // The readings of a price never expire.
                    found.meters.push(input);
                }
            }
        }
        found
    }
}
