//! What the keyed reactors behind a source may cost, going by the graph alone.

use crate::program::Program;
use crate::types::encode;
use std::collections::BTreeMap;
use wavefront_graph::{Graph, SignalId};
use xxhash_rust::xxh3::xxh3_64;

/// From here on a reactor is costly for one key, and an update is for all the keys that read it.
const COSTLY_NS: u64 = 1_000;
const WIDE_NS: u64 = 1_000_000;
/// Few users declare a cost, so their kinds count as this much until they are measured.
const OWN_KIND_NS: u64 = 250_000;
/// A kind declares its arithmetic. To load a key's state, run it and store it takes about this long.
const VISIT_NS: u64 = 2_000;
/// An update that visits fewer keys than this is worth no limit of its own.
const WIDE_VISITS: u64 = 2_000;

/// By how much one key of a source in a wave may delay the keyed cells. 0 is too little to count.
#[derive(Clone, Copy)]
pub struct KeyPrice {
    pub declared_ns: u64,
    /// If it visits every key that reads it, as a late price does.
    pub visiting_ns: u64,
    /// Whether any update may do that, and not only one that is dated back.
    pub always_visits: bool,
    pub is_plain: bool,
}

/// What the keyed reactors behind a signal take for one key, for all as they declare, and to visit all.
#[derive(Clone, Copy, Default)]
struct KeyCost {
    one_ns: u64,
    all_ns: u64,
    visits_ns: u64,
    always_visits: bool,
    /// Of their names and params.
    fingerprint: u64,
}

/// How many of a keyed signal's runners may share a core. A node may have only one.
pub fn crowd(program: &Program, id: SignalId) -> u64 {
    (2 * program.cells_of(id).len() as u64).div_ceil(program.nodes.max(2) as u64)
}

impl KeyCost {
    const MAX: Self =
        Self { one_ns: u64::MAX, all_ns: u64::MAX, visits_ns: u64::MAX, always_visits: false, fingerprint: 0 };

    fn of(program: &Program, reactor: SignalId) -> Self {
        let (graph, cells) = (program.graph(), program.cells_of(reactor).len() as u64);
        let presumed_ns = if graph.has_own_kind(reactor) { OWN_KIND_NS } else { 0 };
        let (hint_ns, crowd) = (graph.cost_hint_ns(reactor), crowd(program, reactor));
        let key_ns = hint_ns.saturating_mul(crowd).max(presumed_ns);
        let keys = graph.space(reactor).map_or(0, |space| space.expected.div_ceil(cells));
        Self {
            one_ns: if hint_ns.max(presumed_ns) >= COSTLY_NS { key_ns } else { 0 },
            all_ns: key_ns.saturating_mul(keys),
            visits_ns: key_ns.max(VISIT_NS * crowd).saturating_mul(keys),
            always_visits: false,
            fingerprint: xxh3_64(&encode(&(graph.name(reactor), graph.kind(reactor), graph.params(reactor)))),
        }
    }

    /// Paths that join count a reactor twice, so the sum has a limit.
    fn plus(self, other: Self, most: Self) -> Self {
        Self {
            one_ns: self.one_ns.saturating_add(other.one_ns).min(most.one_ns),
            all_ns: self.all_ns.saturating_add(other.all_ns).min(most.all_ns),
            visits_ns: self.visits_ns.saturating_add(other.visits_ns).min(most.visits_ns),
            always_visits: self.always_visits || other.always_visits,
            fingerprint: self.fingerprint.wrapping_add(other.fingerprint),
        }
    }
}

/// For each keyed reactor, and each signal that one rests on.
pub struct SourceCosts<'a> {
    graph: &'a Graph,
    costs: BTreeMap<SignalId, KeyCost>,
}

impl<'a> SourceCosts<'a> {
    pub fn of(program: &'a Program) -> Self {
        let graph = &**program.graph();
        let keyed = graph.parted_ids().filter(|&id| !graph.is_source(id) && graph.space(id).is_some());
        let mut costs = BTreeMap::from_iter(keyed.map(|id| (id, KeyCost::of(program, id))));
        let total = costs.values().fold(KeyCost::default(), |sum, &cost| sum.plus(cost, KeyCost::MAX));
        let mut done = SignalId(u32::MAX);
        while let Some((&reactor, &cost)) = costs.range(..done).next_back().filter(|(id, _)| !graph.is_source(**id)) {
            for &input in graph.inputs(reactor) {
                // A total takes a new price only for the amounts that come after it.
                let always_visits = match graph.space(reactor) {
                    Some(space) if graph.space(input) != Some(space) => !graph.is_total(reactor),
                    _ => cost.always_visits,
                };
                let sum = costs.entry(input).or_default();
                *sum = sum.plus(KeyCost { always_visits, ..cost }, total);
            }
            done = reactor;
        }
        Self { graph, costs }
    }

    fn cost(&self, id: SignalId) -> KeyCost {
        self.costs.get(&id).copied().unwrap_or_default()
    }

    /// It differs between signals that run different keyed reactors.
    pub fn fingerprint(&self, id: SignalId) -> u64 {
        self.cost(id).fingerprint
    }

    pub fn all_keys_ns(&self, id: SignalId) -> u64 {
        self.cost(id).visits_ns
    }

    /// `None` if its bytes tell its work well enough.
    pub fn key_price(&self, source: SignalId) -> Option<KeyPrice> {
        let (KeyCost { one_ns, all_ns, visits_ns, always_visits, .. }, space) =
            (self.cost(source), self.graph.space(source));
        let [all_ns, visits_ns] = [all_ns, visits_ns].map(|ns| ns / space.map_or(1, |space| space.expected.max(1)));
        let declared_ns = if one_ns > 0 || all_ns >= WIDE_NS { one_ns.max(all_ns) } else { 0 };
        let visiting_ns = if visits_ns >= WIDE_VISITS * VISIT_NS && visits_ns > one_ns { visits_ns } else { 0 };
        let price = KeyPrice { declared_ns, visiting_ns, always_visits, is_plain: space.is_none() };
        (declared_ns.max(visiting_ns) > 0).then_some(price)
    }
}
