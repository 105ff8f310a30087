//! The sources that have left a reader's price. Their late readings and corrections still hold for the times before that.

use crate::past::formula::{Leaf, OldFormula};
use crate::{Change, Graph, Merge, RuleSet, SignalId, Value};
use std::collections::{BTreeMap, BTreeSet};

/// Each is a reader, a source, and how often that has left its price, rising.
pub(crate) type FormerPrices = Vec<(SignalId, SignalId, u64)>;

impl Graph {
    /// Rising. One may have come back since.
    #[doc(hidden)]
    pub fn former_prices(&self, reader: SignalId) -> impl Iterator<Item = SignalId> + Clone {
        self.stays(reader).map(|(source, _)| source)
    }

    /// The same, each with how often it has left. Any earlier stay under its name was another source's.
    pub(in crate::past) fn stays(&self, reader: SignalId) -> impl Iterator<Item = (SignalId, u64)> + Clone {
        let rest = &self.past.former_prices[self.past.former_prices.partition_point(|&(other, ..)| other < reader)..];
        rest.iter().take_while(move |&&(other, ..)| other == reader).map(|&(_, source, stays)| (source, stays))
    }

    /// Those of a source's changes that such a reader gets, each marked with the source, and with its stays as `via`.
    pub(in crate::past) fn as_former_price<'a>(
        &self,
        reader: SignalId,
        source: SignalId,
        changes: impl Iterator<Item = &'a Change<Value>>,
    ) -> impl Iterator<Item = Change<Value>> {
        let origin = Some(Leaf::new(self.name(source), self.source_setup(source)).identity());
        let via = self.stays(reader).find(|&(other, _)| other == source).map_or(0, |(_, stays)| stays);
        changes.filter(|change| change.at_ms.is_some()).map(move |change| Change { origin, via, ..change.clone() })
    }

    /// It must have its [formers](super::formers).
    pub(in crate::past) fn with_former_prices_after(self, old: &Graph, namesakes: &[Option<SignalId>]) -> Self {
        let has_timelines = self.setups.iter().flat_map(|setup| &setup.kind.ports).any(|port| port.reads_past);
        if self.rule_set() == RuleSet::Two || !has_timelines {
            return self.with_former_prices(Vec::new());
        }
        let heir = |was: SignalId| self.find(old.name(was)).filter(|&id| self.inherits(id, old, was));
        let (mut pairs, mut left_by_inputs) = (Vec::new(), BTreeMap::new());
        for reader in self.ids().skip(self.source_count()) {
            let inputs = Vec::from_iter(self.read_over_time(reader));
            let was = namesakes[reader.index()].filter(|&was| !inputs.is_empty() && self.inherits(reader, old, was));
            let before = was.map(|was| Vec::from_iter(old.read_over_time(was)));
            let left = left_by_inputs.entry((inputs, before)).or_insert_with_key(|(inputs, before)| match before {
                None => Vec::from_iter(inputs.iter().flat_map(|&input| self.sources_that_have_left(input))),
                Some(before) => {
                    let now =
                        |port: usize| inputs.get(port).map(|&input| self.sources_behind(input)).unwrap_or_default();
                    let then = |input| old.sources_behind(input).into_iter().filter_map(heir).collect::<BTreeSet<_>>();
                    before.iter().enumerate().flat_map(|(port, &input)| &then(input) - &now(port)).collect()
                }
            });
            let kept =
                was.into_iter().flat_map(|was| old.stays(was)).filter_map(|(it, stays)| Some((heir(it)?, stays)));
            pairs.extend(kept.chain(left.iter().map(|&it| (it, 1))).map(|(source, stays)| (reader, source, stays)));
        }
        self.with_former_prices(pairs)
    }

    pub(in crate::past) fn with_former_prices(mut self, mut former_prices: FormerPrices) -> Self {
        former_prices.retain(|&(reader, source, _)| {
            (self.source_count()..self.len()).contains(&reader.index())
                && (self.is_source(source) && self.merge(source) != Merge::Sum)
        });
        former_prices.sort_unstable();
        former_prices.dedup_by(|next, first| {
            let is_same = (next.0, next.1) == (first.0, first.1);
            first.2 = first.2.saturating_add(if is_same { next.2 } else { 0 });
            is_same
        });
        (self.past.former_prices, self.readers) = (former_prices, Default::default());
        self
    }

    fn sources_behind(&self, input: SignalId) -> BTreeSet<SignalId> {
        OldFormula::of(self, input).iter().flat_map(OldFormula::sources).map(|(source, _)| source).collect()
    }

    /// For a reader that is added now. Each comes once for each stay.
    fn sources_that_have_left(&self, input: SignalId) -> Vec<SignalId> {
        let formers = self.former_formulas(input).into_iter().map(|former| BTreeSet::from_iter(former.sources));
        let all = Vec::from_iter(formers.chain([self.sources_behind(input)]));
        all.windows(2).flat_map(|pair| &pair[0] - &pair[1]).collect()
    }
}
