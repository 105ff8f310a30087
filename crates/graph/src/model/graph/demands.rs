//! What the readers of each signal need of it: its amounts, its tracks, or a record of its past.
//!
//! It takes in all that the latest edit's date could call for, so it does not depend on that date.

use super::Setup;
use super::concerns::Concern;
use super::own_prices::OwnPrices;
use super::paths::Paths;
use crate::model::kinds::Port;
use crate::types::traits::Purpose;
use crate::{Data, Feed, Graph, Keying, SignalId, Sort, Tracking};
use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

#[derive(Clone, Copy, Default)]
struct Demand {
    wants_pieces: bool,
    is_priced: bool,
    wants_marks: bool,
    wants_dated_marks: bool,
    wants_each_amount: bool,
    /// A late price may need its amounts again.
    is_pulled: bool,
    /// Its undated updates or its values are facts.
    is_recorded: bool,
    is_price_source: bool,
    is_mapping: bool,
    /// It is a lookup in the formula of some price.
    is_looked_up: bool,
    /// The longest of the key spaces whose reactors depend on it.
    retain_days: u16,
}

pub(super) struct Demands {
    by_signal: Vec<Demand>,
    /// Each signal's place in `track_sets`, up to the last that has a track.
    tracks: Vec<u32>,
    track_sets: IndexSet<Vec<Tracking>, FxBuildHasher>,
    prices: BTreeMap<SignalId, PriceUse>,
    pub price_sources: usize,
    prices_by_waves: usize,
    has_redefinitions: bool,
    pub concerns: OnceLock<BTreeMap<SignalId, Concern>>,
    pub paths: OnceLock<Paths>,
    pub own_prices: OnceLock<OwnPrices>,
}

/// A signal that some reactor reads or has read over time.
#[derive(Default)]
pub(super) struct PriceUse {
    readers: Vec<SignalId>,
    /// Of all its formulas.
    pub sources: BTreeSet<SignalId>,
    /// The keyed reactors in its formulas that look up prices of their own.
    pub lookups: BTreeSet<SignalId>,
    pub is_ever_by_waves: bool,
}

impl Graph {
    /// Whether some present or former reader takes its amounts.
    #[doc(hidden)]
    pub fn wants_pieces(&self, id: SignalId) -> bool {
        self.demand(id).wants_pieces
    }

    /// Whether some reader prices its amounts or takes each as an update, also through others that pass them on.
    #[doc(hidden)]
    pub fn is_priced(&self, id: SignalId) -> bool {
        self.demand(id).is_priced
    }

    /// Whether some reader must learn when a dated reading moves it.
    #[doc(hidden)]
    pub fn wants_marks(&self, id: SignalId) -> bool {
        self.demand(id).wants_marks || self.wants_dated_marks(id)
    }

    /// Whether it is a former input, or behind one, whose reader must also learn that reading's date.
    pub(crate) fn wants_dated_marks(&self, id: SignalId) -> bool {
        self.demand(id).wants_dated_marks
    }

    /// Whether some reader can tell its amounts from their sum over a short time.
    #[doc(hidden)]
    pub fn wants_each_amount(&self, id: SignalId) -> bool {
        self.demand(id).wants_each_amount
    }

    /// What its present, former and removed readers make of its samples. Sorted.
    #[doc(hidden)]
    pub fn tracks(&self, id: SignalId) -> &[Tracking] {
        self.demands().tracks_of(id)
    }

    /// Whether a source keeps its undated updates and its events like readings.
    #[doc(hidden)]
    pub fn keeps_undated(&self, source: SignalId) -> bool {
        let Demand { is_recorded, is_price_source, .. } = self.demand(source);
        is_recorded || is_price_source || self.tracks(source).iter().any(|tracking| tracking.needs_undated())
    }

    /// Whether a reactor's updates in the waves are kept like a source's, for a track or a late price.
    #[doc(hidden)]
    pub fn keeps_series(&self, reactor: SignalId) -> bool {
        self.demand(reactor).is_recorded || !self.tracks(reactor).is_empty()
    }

    /// Whether it is, at any time, a price that only its values in the waves tell.
    #[doc(hidden)]
    pub fn is_price_by_waves(&self, id: SignalId) -> bool {
        self.demands().prices.get(&id).is_some_and(|price| price.is_ever_by_waves)
    }

    /// How many changes are kept of each such price.
    #[doc(hidden)]
    pub fn record_room(&self) -> usize {
        crate::types::limits::room(self.demands().prices_by_waves)
    }

    /// Whether it is in the formula of some reader's price, at any time.
    #[doc(hidden)]
    pub fn is_price_source(&self, id: SignalId) -> bool {
        self.demand(id).is_price_source
    }

    /// Whether it is such a source with one value for all meters, whose keys only say which of two updates is newer.
    #[doc(hidden)]
    pub fn is_shared_price(&self, id: SignalId) -> bool {
        let is_plain = self.is_source(id) && self.per(id).is_none() && self.merge(id) == crate::Merge::Last;
        is_plain && self.is_price_source(id) && self.tracks(id).is_empty()
    }

    /// Whether a late price or mapping may need its amounts again.
    #[doc(hidden)]
    pub fn is_pulled(&self, id: SignalId) -> bool {
        self.demand(id).is_pulled
    }

    /// Whether some reactor reads or has read the source as a mapping.
    #[doc(hidden)]
    pub fn is_mapping(&self, source: SignalId) -> bool {
        self.has_keys() && self.demand(source).is_mapping
    }

    /// How far in advance the source takes readings.
    pub fn ahead_ms(&self, source: SignalId) -> u64 {
        self.options(source).ahead_ms.max(if self.is_mapping(source) {
            crate::types::limits::MAPPING_AHEAD_MS
        } else {
            0
        })
    }

    /// How long a keyed signal keeps its past, and how long at least a plain one does on which a keyed reactor depends.
    #[doc(hidden)]
    pub fn retain_ms(&self, id: SignalId) -> Option<u64> {
        let for_readers = if self.has_keys() { self.demand(id).retain_days.into() } else { 0 };
        let days = self.space(id).map_or(0, |space| space.retain_days).max(for_readers);
        (days > 0).then_some(u64::from(days) * 86_400_000)
    }

    /// Whether a price of the reactor can come late.
    #[doc(hidden)]
    pub fn is_repriceable(&self, reactor: SignalId) -> bool {
        self.price_uses(reactor).any(|(_, price)| price.can_come_late())
            || self.inherited_price_sources(reactor).next().is_some()
    }

    /// Whether it takes amounts from its present and former inputs.
    pub(super) fn takes_amounts(&self, id: SignalId) -> bool {
        self.has_dated_wiring(id)
            && (self.setup(id).kind.traits.sort != Sort::Relaying
                || self.wants_pieces(id)
                || self.has_own_amounts(id)
                || self.keeps_numerator(id))
    }

    /// Each price, with those that read it or have read it.
    pub(super) fn priced(&self) -> impl Iterator<Item = (SignalId, &[SignalId])> {
        self.demands().prices.iter().map(|(&id, price)| (id, &price.readers[..]))
    }

    /// The reactors that have or have had this lookup in a price.
    pub(super) fn priced_through(&self, lookup: SignalId) -> impl Iterator<Item = SignalId> {
        let prices = self.demands().prices.values().filter(move |price| price.lookups.contains(&lookup));
        prices.flat_map(|price| &price.readers).copied()
    }

    /// A reactor's present and former prices.
    pub(super) fn price_uses(&self, reactor: SignalId) -> impl Iterator<Item = (SignalId, &PriceUse)> {
        let mut all = self.read_over_time(reactor).chain(self.changed_prices(reactor));
        // Most have one, which needs no list.
        let (mut only, mut prices) = (all.next(), Vec::from_iter(all));
        prices.extend(only.take_if(|_| !prices.is_empty()));
        prices.sort_unstable();
        prices.dedup();
        only.into_iter().chain(prices).filter_map(|id| Some((id, self.demands().prices.get(&id)?)))
    }

    fn demand(&self, id: SignalId) -> Demand {
        self.demands().by_signal[id.index()]
    }

    /// The first call reads all reactors' inputs.
    pub(super) fn demands(&self) -> &Demands {
        self.demands.get_or_init(|| {
            let (by_signal, track_sets) = (vec![Demand::default(); self.len()], [Vec::new()].into_iter().collect());
            let mut demands = Demands {
                by_signal,
                tracks: Vec::new(),
                track_sets,
                prices: BTreeMap::new(),
                price_sources: 0,
                prices_by_waves: 0,
                has_redefinitions: self.has_redefinitions(),
                concerns: OnceLock::new(),
                paths: OnceLock::new(),
                own_prices: OnceLock::new(),
            };
            let mut watched = BTreeSet::new();
            self.left_tracks().for_each(|(id, tracking)| demands.add_track([id].into_iter(), tracking));
            self.each_reactor_backwards(|id, setup, inputs| {
                demands.add_watch(self, id, setup, inputs, &mut watched);
                demands.add_retention(self, id, inputs);
                demands.add_reader(self, id, setup, inputs);
                demands.add_former_levels(self, id, setup, inputs);
            });
            Demands { price_sources: demands.by_signal.iter().filter(|it| it.is_price_source).count(), ..demands }
        })
    }
}

impl PriceUse {
    pub fn can_come_late(&self) -> bool {
        !self.sources.is_empty() || !self.lookups.is_empty()
    }
}

impl Demands {
    /// A group's keys are kept by their own space, however long the group is.
    fn add_retention(&mut self, graph: &Graph, id: SignalId, inputs: &[SignalId]) {
        let of_space = graph.gathered_space(id).or(graph.space(id)).map_or(0, |space| space.retain_days as u16);
        let days = of_space.max(if graph.gathers(id) { 0 } else { self.by_signal[id.index()].retain_days });
        if days > 0 {
            let formers = graph.reseated(id).chain(graph.changed_prices(id)).filter(|it| it.index() < graph.len());
            for input in inputs.iter().copied().chain(formers) {
                self.by_signal[input.index()].retain_days = days.max(self.by_signal[input.index()].retain_days);
            }
        }
    }

    /// Its first input is a mapping. A lookup's others are prices only if it is one itself.
    fn add_mapped(&mut self, graph: &Graph, id: SignalId) -> Vec<SignalId> {
        let mappings = graph.dated_either_way().flat_map(|dated| dated.prices(id, 0));
        let mappings = BTreeSet::from_iter(mappings.map(|(_, mapping)| mapping));
        mappings.iter().filter(|&&it| graph.is_source(it)).for_each(|it| self.by_signal[it.index()].is_mapping = true);
        let is_price = |input: &SignalId| self.by_signal[id.index()].is_looked_up || mappings.contains(input);
        graph.read_over_time(id).chain(graph.changed_prices(id)).filter(is_price).collect()
    }

    fn tracks_of(&self, id: SignalId) -> &[Tracking] {
        &self.track_sets[self.tracks.get(id.index()).map_or(0, |&set| set as usize)]
    }

    fn add_track(&mut self, inputs: impl Iterator<Item = SignalId>, tracking: Tracking) {
        for input in inputs {
            if let Err(place) = self.tracks_of(input).binary_search(&tracking) {
                let mut set = self.tracks_of(input).to_vec();
                set.insert(place, tracking);
                self.tracks.resize(self.tracks.len().max(input.index() + 1), 0);
                self.tracks[input.index()] = self.track_sets.insert_full(set).0 as u32;
            }
        }
    }

    /// Gives the [leaves](Graph::leaves) their tracks. `watched` has the reactors whose meters some reader watches.
    fn add_watch(
        &mut self,
        graph: &Graph,
        id: SignalId,
        setup: &Setup,
        inputs: &[SignalId],
        watched: &mut BTreeSet<SignalId>,
    ) {
        if watched.remove(&id) {
            let leaves = if setup.is_tracking() { inputs } else { &[id] };
            self.add_track(leaves.iter().copied(), Tracking::Newest);
        }
        if setup.recipe.tracking() == Some(Tracking::Newest) {
            let (sources, reactors): (Vec<_>, Vec<_>) = inputs.iter().partition(|&&input| graph.is_source(input));
            self.add_track(sources.into_iter(), Tracking::Newest);
            reactors.iter().for_each(|&it| self.by_signal[it.index()].wants_pieces |= graph.has_increments(it));
            watched.extend(reactors);
        }
    }

    fn add_former_levels(&mut self, graph: &Graph, id: SignalId, setup: &Setup, inputs: &[SignalId]) {
        if graph.rule_set() < crate::RuleSet::Five || setup.has_own_kind() {
            return;
        }
        let want = |demand: &mut Demand| demand.wants_dated_marks = true;
        if self.by_signal[id.index()].wants_dated_marks {
            inputs.iter().copied().chain(graph.reseated(id)).for_each(|it| want(&mut self.by_signal[it.index()]));
        } else if matches!(setup.kind.traits.sort, Sort::Adding | Sort::Following) {
            let present = LazyCell::new(|| BTreeSet::from_iter(inputs));
            let levels = graph.reseated(id).filter(|&input| graph.feed(id, input) == Feed::Values);
            levels.filter(|it| !present.contains(it)).for_each(|it| want(&mut self.by_signal[it.index()]));
        }
    }

    /// All its own readers have been added.
    fn add_reader(&mut self, graph: &Graph, id: SignalId, setup: &Setup, inputs: &[SignalId]) {
        let ported = || inputs.iter().copied().zip(setup.kind.ports_for(inputs.len()).expect("the graph is checked"));
        let (own, sort, natures) = (self.by_signal[id.index()], setup.kind.traits.sort, graph.natures());
        let keeps_amounts = graph.divides_by(id, setup) || (graph.gathers(id) && natures[id.index()].is_total);
        let (mut pulls, mut is_priced) = (own.is_pulled && !keeps_amounts, own.is_priced);
        is_priced |= sort == Sort::Counting && graph.rule_set() >= crate::RuleSet::Five;
        // Edits, reads and new keys all work a keyed total's amounts out again.
        let is_keyed = graph.has_parts(id) && !setup.has_own_kind() && sort != Sort::Counting;
        pulls |= is_keyed;
        let is_mapped = setup.kind.traits.keying != Keying::EachKey && setup.kind.ports[0].reads_past;
        for price in if is_mapped { self.add_mapped(graph, id) } else { Vec::new() } {
            pulls |= self.add_price(graph, id, price) && keeps_amounts;
        }
        let prices = ported().filter(|(_, port)| port.reads_past).map(|it| it.0).chain(graph.changed_prices(id));
        for price in prices.take_while(|_| !is_mapped) {
            pulls |= self.add_price(graph, id, price) && sort == Sort::Adding;
            is_priced = true;
        }
        let reads_total = |(price, port): (SignalId, &Port)| port.reads_past && natures[price.index()].rests_on_total;
        let prices_itself = ported().any(reads_total) && graph.prices_own_meters(id);
        for (input, port) in ported().take_while(|_| !setup.has_own_kind()) {
            let is_summed = matches!(sort, Sort::Adding | Sort::Following) && !port.reads_past;
            let is_level = setup.feed(natures[input.index()], graph.is_source(input)) == Feed::Values;
            self.by_signal[input.index()].wants_marks |= own.wants_marks || (is_summed && (is_level || prices_itself));
        }
        // A user's kind may pass on the growth of an input of which it reads only the value.
        for input in inputs.iter().take_while(|_| setup.has_own_kind() && own.wants_pieces) {
            self.by_signal[input.index()].wants_pieces |= natures[input.index()].is_total;
        }
        let rounds_each = setup.kind.traits.weights.is_some() && setup.kind.output == f64::TYPE;
        if setup.has_own_kind() || rounds_each || is_keyed || (sort == Sort::Relaying && own.wants_each_amount) {
            let all = inputs.iter().copied().chain(graph.reseated(id));
            all.for_each(|input| self.by_signal[input.index()].wants_each_amount = true);
        }
        for (input, purpose) in setup.kind.traits.names_inputs.then(|| graph.named_sources(id)).into_iter().flatten() {
            let (demand, is_plan) = (&mut self.by_signal[input.index()], purpose == Purpose::Mapping);
            demand.is_recorded |= purpose == Purpose::Dates;
            demand.is_price_source |= is_plan;
            demand.is_mapping |= is_plan && is_keyed;
        }
        for source in graph.inherited_price_sources(id) {
            (self.by_signal[source.index()].is_price_source, pulls) = (true, pulls || sort == Sort::Adding);
        }
        if !setup.has_dated_wiring(natures[id.index()])
            || (sort == Sort::Relaying
                && !own.wants_pieces
                && !keeps_amounts
                && !is_keyed
                && !graph.keeps_numerator_by(id, setup))
        {
            return;
        }
        let meters = || ported().filter(|(_, port)| setup.takes_amounts(port)).map(|it| it.0).chain(graph.reseated(id));
        if setup.is_tracking() {
            let trackings = setup.recipe.tracking().into_iter().chain(graph.changed_trackings(id));
            return trackings.for_each(|tracking| self.add_track(meters(), tracking));
        }
        for input in meters() {
            let (demand, nature) = (&mut self.by_signal[input.index()], natures[input.index()]);
            let has_amounts = setup.feed(nature, graph.is_source(input)) == Feed::Amounts;
            let can_tell_again = has_amounts && !graph.is_source(input) && !nature.has_own_kind;
            demand.wants_pieces |= has_amounts || graph.is_source(input);
            demand.is_priced |= is_priced && has_amounts;
            demand.is_pulled |= pulls && can_tell_again;
            demand.is_recorded |= pulls && !can_tell_again;
        }
    }

    /// Tells whether the price can come late.
    fn add_price(&mut self, graph: &Graph, reader: SignalId, id: SignalId) -> bool {
        let price = self.prices.entry(id).or_insert_with(|| {
            let is_ever_by_waves = !self.has_redefinitions && graph.is_surely_by_waves(id);
            let mut price = PriceUse { is_ever_by_waves, ..PriceUse::default() };
            let eras = (!price.is_ever_by_waves).then(|| graph.dated_either_way()).into_iter().flatten();
            for (_, form) in eras.flat_map(|dated| dated.price_forms(id)) {
                price.sources.extend(form.sources());
                price.lookups.extend(form.lookups());
                price.is_ever_by_waves |= id.index() < graph.len() && form.may_need_waves(&graph.kinds);
            }
            price.sources.iter().for_each(|source| self.by_signal[source.index()].is_price_source = true);
            price.lookups.iter().for_each(|lookup| self.by_signal[lookup.index()].is_looked_up = true);
            self.prices_by_waves += usize::from(price.is_ever_by_waves);
            price
        });
        price.readers.push(reader);
        price.can_come_late()
    }
}
