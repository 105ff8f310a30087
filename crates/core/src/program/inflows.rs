//! Which updates cost far more than their bytes suggest, going by what the graph declares.
//!
//! An *inflow* is a keyed source on one route, or all plain sources of one route as if they were one key. It is listed
//! if its updates run a costly keyed reactor, or any keyed reactor for very many keys, as those of a price do.

use super::Program;
use super::batch::{self, Entry};
use super::regions::Regions;
use std::collections::BTreeMap;
use wavefront_graph::SignalId;

/// From here on a reactor is costly for one key, and an update is for all the keys that read it.
const COSTLY_NS: u64 = 1_000;
const WIDE_NS: u64 = 1_000_000;
/// Few users declare a cost, so their kinds count as this much until they are measured.
const PRESUMED_NS: u64 = 250_000;

pub struct Inflow {
    /// The keyed regions that it reaches.
    pub regions: Regions,
    /// By how much one of its keys in a wave may delay those.
    pub key_ns: u64,
}

#[derive(Default)]
pub struct InflowMap {
    pub all: Vec<Inflow>,
    /// By route, and then by a source's place in that.
    of_source: BTreeMap<u64, Vec<Option<usize>>>,
}

/// For each inflow that a batch writes, its place in [`InflowMap::all`] and the keys, each once.
pub type Demand = Vec<(usize, Vec<u64>)>;

/// What the keyed reactors behind a signal take for one key, and for all.
#[derive(Clone, Copy, Default)]
struct KeyCost {
    one_ns: u64,
    all_ns: u64,
}

impl KeyCost {
    const MAX: Self = Self { one_ns: u64::MAX, all_ns: u64::MAX };

    fn of(program: &Program, reactor: SignalId) -> Self {
        let (graph, cells) = (program.graph(), program.cells_of(reactor).len() as u64);
        let presumed_ns = if graph.has_own_kind(reactor) { PRESUMED_NS } else { 0 };
        // A node may have one core for all its runners.
        let (hint_ns, crowd) = (graph.cost_hint_ns(reactor), (2 * cells).div_ceil(program.nodes.max(2) as u64));
        let key_ns = hint_ns.saturating_mul(crowd).max(presumed_ns);
        Self {
            one_ns: if hint_ns.max(presumed_ns) >= COSTLY_NS { key_ns } else { 0 },
            all_ns: key_ns.saturating_mul(graph.space(reactor).map_or(0, |space| space.expected.div_ceil(cells))),
        }
    }

    /// Paths that join count a reactor twice, so the sum has a limit.
    fn plus(self, other: Self, most: Self) -> Self {
        Self {
            one_ns: self.one_ns.saturating_add(other.one_ns).min(most.one_ns),
            all_ns: self.all_ns.saturating_add(other.all_ns).min(most.all_ns),
        }
    }
}

/// What a key of each costly source takes.
fn costly_sources(program: &Program) -> BTreeMap<SignalId, u64> {
    let graph = program.graph();
    let keyed = graph.parted_ids().filter(|&id| !graph.is_source(id) && graph.space(id).is_some());
    let mut costs = BTreeMap::from_iter(keyed.map(|id| (id, KeyCost::of(program, id))));
    let total = costs.values().fold(KeyCost::default(), |sum, &cost| sum.plus(cost, KeyCost::MAX));
    while let Some(last) = costs.last_entry().filter(|last| !graph.is_source(*last.key())) {
        let (reactor, cost) = last.remove_entry();
        for &input in graph.inputs(reactor) {
            let sum = costs.entry(input).or_default();
            *sum = sum.plus(cost, total);
        }
    }
    let key_ns = |(source, cost): (SignalId, KeyCost)| {
        let wide_ns = cost.all_ns / graph.space(source).map_or(1, |space| space.expected.max(1));
        (cost.one_ns > 0 || wide_ns >= WIDE_NS).then_some((source, cost.one_ns.max(wide_ns)))
    };
    costs.into_iter().filter_map(key_ns).collect()
}

impl InflowMap {
    fn new(program: &Program) -> Self {
        let (mut map, costly, regions) = (Self::default(), costly_sources(program), program.regions());
        for ((number, route), &reach) in (0..).zip(&program.routes).zip(&regions.of_route) {
            if costly.is_empty() || !reach.meets(regions.keyed) {
                continue;
            }
            let mut own = BTreeMap::new();
            let places = Vec::from_iter(route.sources().iter().map(|source| {
                let key_ns = *costly.get(source)?;
                let inflow = *own.entry(program.graph().space(*source).map(|_| source)).or_insert_with(|| {
                    map.all.push(Inflow { regions: reach & regions.keyed, key_ns });
                    map.all.len() - 1
                });
                map.all[inflow].key_ns = map.all[inflow].key_ns.max(key_ns);
                Some(inflow)
            }));
            map.of_source.extend((!own.is_empty()).then_some((number, places)));
        }
        map
    }
}

impl Program {
    pub(crate) fn inflows(&self) -> &InflowMap {
        self.regions().inflows.get_or_init(|| InflowMap::new(self))
    }

    /// Whether its [demand](Self::demand) is worth working out. That of another program's batch may be any.
    pub(crate) fn may_have_demand(&self, epoch: u64, entry: &Entry) -> bool {
        let routes = &self.inflows().of_source;
        !routes.is_empty() && (epoch != self.epoch || batch::runs(entry.runs).any(|it| routes.contains_key(&it.route)))
    }

    /// Of a batch that was packed for this program.
    pub(crate) fn demand(&self, entry: &Entry) -> Demand {
        let mut written = vec![];
        for run in batch::runs(entry.runs) {
            let Some(inflows) = self.inflows().of_source.get(&run.route) else { continue };
            let mut updates = batch::updates(run.updates);
            // Series are not copied.
            let next = || match updates.next_int_readings() {
                Some(readings) => Some((readings.source, readings.run.key)),
                None => updates.next().map(|update| (update.source, update.key)),
            };
            let listed = |(place, key): (SignalId, u64)| Some(((*inflows.get(place.index())?)?, key));
            written.extend(std::iter::from_fn(next).filter_map(listed));
        }
        written.sort_unstable();
        written.dedup();
        let by_inflow = written.chunk_by(|one, next| one.0 == next.0);
        by_inflow.map(|own| (own[0].0, own.iter().map(|&(_, key)| key).collect())).collect()
    }
}
