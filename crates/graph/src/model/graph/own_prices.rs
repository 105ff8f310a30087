//! Who runs the users' prices. A bill does so for the time of each amount, and so does whatever asks a bill for its
//! earlier amounts. All those need the guards of a user's own reactor.

use crate::{BarredKeys, Feed, Graph, PriceBar, PriceForm, RuleSet, SignalId, Term};
use std::collections::{BTreeMap, BTreeSet};

/// It is empty for version 4.
#[derive(Default)]
pub(super) struct OwnPrices {
    /// By the name and the kind of each user's reactor that is or was a part of a price's formula.
    runners: BTreeMap<(String, String), BTreeSet<SignalId>>,
    all_runners: BTreeSet<SignalId>,
}

impl Graph {
    /// Whether the reactor may run a user's price, in a wave or for a series.
    #[doc(hidden)]
    pub fn runs_own_price(&self, reactor: SignalId) -> bool {
        self.own_prices().all_runners.contains(&reactor)
    }

    /// Whether its values rest on a user's code that its own engine runs.
    #[doc(hidden)]
    pub fn runs_own_code(&self, id: SignalId) -> bool {
        self.has_own_kind(id) || self.runs_own_price(id)
    }

    /// Whether some signal [does](Self::runs_own_code). A price that has been replaced still runs for earlier times.
    #[doc(hidden)]
    pub fn runs_any_own_code(&self) -> bool {
        !self.own_kinds().is_empty() || !self.own_prices().all_runners.is_empty()
    }

    /// Those that may run the bar's price, rising.
    #[doc(hidden)]
    pub fn runners_of(&self, bar: &PriceBar) -> impl Iterator<Item = SignalId> + use<'_> {
        let runners = bar.price.clone().and_then(|price| self.own_prices().runners.get(&(price, bar.kind.clone())));
        runners.into_iter().flatten().copied()
    }

    /// A bar for all keys of each user's price that the reactor may run.
    #[doc(hidden)]
    pub fn prices_run_by(&self, reactor: SignalId) -> impl Iterator<Item = PriceBar> {
        let own = self.own_prices().runners.iter().filter(move |(_, runners)| runners.contains(&reactor));
        own.map(|((price, kind), _)| PriceBar::new(price, kind, BarredKeys::All))
    }

    fn own_prices(&self) -> &OwnPrices {
        self.demands().own_prices.get_or_init(|| {
            let mut found = OwnPrices::default();
            // Any price with a user's kind in it may turn out to go by the waves.
            let doubted = self.priced().filter(|&(price, _)| self.is_price_by_waves(price));
            for (price, readers) in doubted.take_while(|_| self.rule_set() >= RuleSet::Five) {
                let runners = std::cell::LazyCell::new(|| self.with_their_askers(readers));
                for part in BTreeSet::from_iter(self.own_parts_of(price)) {
                    found.runners.entry(part).or_default().extend(runners.iter());
                    found.all_runners.extend(runners.iter());
                }
            }
            found
        })
    }

    /// The name and the kind of each user's reactor in the price's formulas. They may repeat.
    pub(super) fn own_parts_of(&self, price: SignalId) -> impl Iterator<Item = (String, String)> {
        let forms = self.dated_either_way().flat_map(move |dated| dated.price_forms(price));
        let terms = forms.flat_map(|(_, form)| if let PriceForm::Formula(terms) = form { terms } else { Vec::new() });
        terms.filter_map(|term| match term {
            Term::Reactor { name, kind, .. } if !self.kinds.is_standard(&kind) => Some((name, kind)),
            _ => None,
        })
    }

    /// Adds all that may ask one of these for earlier prices or amounts, also through others.
    fn with_their_askers(&self, readers: &[SignalId]) -> BTreeSet<SignalId> {
        let (mut found, mut unvisited) = (BTreeSet::new(), readers.to_vec());
        while let Some(id) = unvisited.pop() {
            // The amounts of a user's kind are recorded, and not worked out again.
            if found.insert(id) && !self.has_own_kind(id) {
                let takes_amounts = |&it: &SignalId| {
                    self.feed(it, id) == Feed::Amounts || (self.is_total(id) && self.has_dated_wiring(it))
                };
                unvisited.extend(self.readers(id).iter().copied().filter(takes_amounts).chain(self.priced_through(id)));
            }
        }
        found
    }
}
