//! What an engine holds for one part of a keyed reactor.

use crate::{Feed, Graph, Keying, Part, SignalId, Sort, Use};
use std::collections::{BTreeMap, BTreeSet};

/// Which keys of a signal a part needs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum KeyReach {
    /// Those of the part itself.
    Own,
    All,
}

/// Collects the signals that one reactor's parts use.
struct UseWalk<'a> {
    graph: &'a Graph,
    found: BTreeMap<(SignalId, KeyReach), Use>,
    pulled: BTreeSet<(SignalId, KeyReach)>,
    priced: BTreeSet<(SignalId, KeyReach)>,
}

impl Graph {
    /// [`Graph::uses`] for a part id, or for a signal that has parts.
    pub(super) fn keyed_uses(&self, id: SignalId) -> Option<Vec<(SignalId, Use)>> {
        let mut uses = self.keyed_reads(id)?;
        let parts = uses.iter().map(|&(used, _)| used).chain([id]).filter_map(|id| self.part(id));
        let meters = |part: Part| self.meters_of_price(part.signal).iter().map(move |&signal| Part { signal, ..part });
        let beside = Vec::from_iter(parts.flat_map(meters).map(|part| (self.part_id(part), Use::VALUE)));
        uses.extend(beside);
        Some(uses)
    }

    /// The same without what only the sources among those need.
    pub(crate) fn keyed_reads(&self, id: SignalId) -> Option<Vec<(SignalId, Use)>> {
        let partials = |signal| self.parts_of(signal, true).map(|partial| (partial, Use::VALUE)).collect();
        let Some(Part { signal, index, is_partial }) = self.part(id) else {
            return if self.space(id).is_some() { Some(Vec::new()) } else { self.gathers(id).then(|| partials(id)) };
        };
        if self.gathers(signal) && !is_partial {
            return Some(partials(signal));
        }
        let mut uses = Vec::new();
        for ((held, reach), used) in self.walk_from(signal) {
            match (self.space(held), reach) {
                (None, _) => uses.push((held, used)),
                (_, KeyReach::Own) => uses.push((self.part_id(Part { signal: held, index, is_partial: false }), used)),
                (_, KeyReach::All) => uses.extend(self.parts_of(held, false).map(|part| (part, used))),
            }
        }
        Some(uses)
    }

    /// The same by visible ids, for all parts of a reactor together.
    pub(super) fn uses_of_parts(&self, reactor: SignalId) -> Option<Vec<(SignalId, Use)>> {
        self.has_parts(reactor)
            .then(|| self.walk_from(reactor).into_iter().map(|((held, _), used)| (held, used)).collect())
    }

    /// Whether it is a reactor that gathers over keys.
    #[doc(hidden)]
    pub fn gathers(&self, id: SignalId) -> bool {
        self.gathered_space(id).is_some()
    }

    /// Whether it is a reactor that shows, for each key, the input that its mapping names.
    #[doc(hidden)]
    pub fn looks_up(&self, id: SignalId) -> bool {
        self.space(id).is_some() && !self.is_source(id) && self.setup(id).kind.traits.keying == Keying::LooksUp
    }

    /// The present and former mappings by which a keyed running total's amounts are grouped, also further downstream.
    #[doc(hidden)]
    pub fn grouping_mappings(&self, total: SignalId) -> BTreeSet<SignalId> {
        let (mut carriers, mut mappings) = (BTreeSet::from([total]), BTreeSet::new());
        for id in self.parted_ids().filter(|&id| id > total && self.has_dated_wiring(id) && self.is_total(id)) {
            if self.meters(id).chain(self.reseated(id)).any(|input| carriers.contains(&input)) {
                match self.gathers(id) {
                    true => mappings.extend(self.past_and_present_prices(id)),
                    false => _ = carriers.insert(id),
                }
            }
        }
        mappings
    }

    /// Whether each key of a keyed total gets the amounts of some plain signal, once it exists.
    pub(crate) fn shares_plain_amounts(&self, id: SignalId) -> bool {
        let is_plain = |input: SignalId| input.index() < self.len() && self.space(input).is_none();
        self.space(id).is_some() && !self.is_source(id) && self.meters(id).chain(self.reseated(id)).any(is_plain)
    }

    /// Whether a pull stops there. A keyed total that divides keeps only its numerators.
    fn keeps_its_amounts(&self, id: SignalId) -> bool {
        self.is_source(id)
            || self.gathers(id)
            || self.has_own_kind(id)
            || (self.divides(id) && self.space(id).is_none())
    }

    fn past_and_present_prices(&self, reactor: SignalId) -> impl Iterator<Item = SignalId> {
        self.read_over_time(reactor).chain(self.changed_prices(reactor)).filter(|id| id.index() < self.len())
    }

    fn walk_from(&self, reactor: SignalId) -> BTreeMap<(SignalId, KeyReach), Use> {
        let (found, pulled, priced) = Default::default();
        let mut walk = UseWalk { graph: self, found, pulled, priced };
        if !self.is_source(reactor) {
            walk.run(reactor);
        }
        walk.found
    }
}

impl UseWalk<'_> {
    fn run(&mut self, reactor: SignalId) {
        let graph = self.graph;
        for input in graph.inputs(reactor).iter().copied().chain(graph.reseated(reactor)) {
            let used = if graph.is_tracking(reactor) { graph.use_of_facts(input) } else { Use::VALUE };
            self.add(input, self.reach(reactor, input, KeyReach::Own), used);
        }
        if graph.setup(reactor).recipe.tracking() == Some(crate::Tracking::Newest) {
            for (_, leaf) in graph.leaves(reactor) {
                self.add_facts(leaf, KeyReach::Own);
                // It pulls the newest of such increments.
                if graph.space(leaf).is_some() && graph.has_increments(leaf) && !graph.keeps_its_amounts(leaf) {
                    self.pull(leaf, KeyReach::Own);
                }
            }
        }
        graph.named_sources(reactor).for_each(|(source, _)| self.add_facts(source, KeyReach::Own));
        self.price(reactor, KeyReach::Own);
        let sort = graph.setup(reactor).kind.traits.sort;
        // A kind that takes whole updates needs only those that lay ahead when an edit changed their wiring.
        let takes_updates = graph.has_own_kind(reactor) || sort == Sort::Counting;
        let is_reseated = graph.reseated(reactor).any(|input| graph.has_increments(input));
        if graph.has_dated_wiring(reactor) && (!takes_updates || is_reseated) {
            self.pull(reactor, KeyReach::Own);
        }
        if graph.is_total(reactor) && !graph.gathers(reactor) {
            graph.grouping_mappings(reactor).into_iter().for_each(|mapping| self.add_facts(mapping, KeyReach::Own));
        }
    }

    /// Adds the facts that tell all amounts of the reactor's inputs.
    fn pull(&mut self, reactor: SignalId, reach: KeyReach) {
        let (graph, mut unvisited) = (self.graph, vec![reactor]);
        while let Some(id) = unvisited.pop() {
            self.price(id, reach);
            for input in graph.meters(id).chain(graph.reseated(id)) {
                if graph.is_source(input) || graph.has_own_amounts(input) || graph.keeps_series(input) {
                    self.add_facts(input, reach);
                }
                if graph.shares_plain_amounts(input) {
                    self.add(input, reach, Use::VALUE);
                }
                if !graph.keeps_its_amounts(input) && graph.feed(id, input) == Feed::Amounts {
                    unvisited.extend(self.pulled.insert((input, reach)).then_some(input));
                }
            }
        }
    }

    /// Adds the facts behind all that the reactor reads over time.
    fn price(&mut self, reactor: SignalId, reach: KeyReach) {
        let graph = self.graph;
        if !self.priced.insert((reactor, reach)) {
            return;
        }
        for (price, used) in graph.price_uses(reactor) {
            let reach = self.reach(reactor, price, reach);
            for held in used.sources.iter().copied().chain(used.is_ever_by_waves.then_some(price)) {
                self.add_facts(held, reach);
            }
            used.lookups.iter().for_each(|&lookup| self.price(lookup, reach));
        }
    }

    fn reach(&self, reactor: SignalId, input: SignalId, of_reactor: KeyReach) -> KeyReach {
        let is_of_another_space = self.graph.looks_up(reactor) && self.graph.per(input) != self.graph.per(reactor);
        if is_of_another_space { KeyReach::All } else { of_reactor }
    }

    fn add_facts(&mut self, id: SignalId, reach: KeyReach) {
        self.add(id, reach, self.graph.use_of_facts(id));
    }

    fn add(&mut self, id: SignalId, reach: KeyReach, used: Use) {
        *self.found.entry((id, reach)).or_insert(Use::NONE) |= used;
    }
}
