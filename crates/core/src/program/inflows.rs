//! The kinds of work that writes cause. Each is admitted by what it has lately taken itself, so that a cheap one earns
//! no credit for a costly one. The graph tells only which there are, and what to presume of each until it is measured.

mod presumed;

use super::Program;
use super::batch::{self, Entry, Manner};
use super::regions::Regions;
use crate::types::encode;
pub use presumed::KeyPrice;
use presumed::{SourceCosts, crowd};
use std::collections::BTreeMap;
use wavefront_graph::{SignalId, WakeSet};
use xxhash_rust::xxh3::xxh3_64;

/// A user's kind may take its time for each update, and a run of these many bytes has a few dozen.
const BYTES_PER_RUN: usize = 128;

/// What some sources bring on one route.
#[derive(Clone, Copy)]
pub struct Inflow {
    /// It is the same in the next program, unless an edit has changed what its updates run.
    pub id: u64,
    /// Those that do its work.
    pub regions: Regions,
    pub measure: InflowMeasure,
}

#[derive(Clone, Copy)]
pub enum InflowMeasure {
    /// The bytes of a keyed source, of whose runners so many may share a core.
    Readings { crowd: u64 },
    /// The keys of a source that runs a costly keyed reactor, or any for very many keys. A wave runs that once for each.
    /// The plain sources behind the same keyed reactors are one key.
    Keys(KeyPrice),
    /// The runs that reach users' kinds, which declare so much for a wave.
    Runs { wave_ns: u64 },
}

/// A keyed reactor that steps all its keys in time.
pub struct Stepper {
    pub name: WakeSet,
    pub regions: Regions,
    pub every_us: u64,
    /// What a step is presumed to take.
    pub step_us: u64,
}

#[derive(Default)]
pub struct InflowMap {
    pub all: Vec<Inflow>,
    pub steppers: Vec<Stepper>,
    /// Empty if `all` is.
    of_route: Vec<RouteInflows>,
}

/// Places in [`InflowMap::all`]. The lists go by a source's place in the route, and are empty if they have none.
#[derive(Default)]
struct RouteInflows {
    readings: Vec<Option<usize>>,
    /// Each says whether the source has keys.
    keys: Vec<Option<(usize, bool)>>,
    runs: Option<usize>,
}

/// What a batch brings of one inflow.
#[derive(Clone, Default)]
pub struct InflowClaim {
    /// Its place in [`InflowMap::all`].
    pub inflow: usize,
    pub manner: Manner,
    /// Unless it has keys, each of which is here once.
    pub units: usize,
    pub keys: Vec<u64>,
}

pub type Demand = Vec<InflowClaim>;

impl InflowMap {
    fn new(program: &Program) -> Self {
        let (graph, regions, costs) = (program.graph(), program.regions(), SourceCosts::of(program));
        let (mut map, mut routes_seen) = (Self::default(), BTreeMap::<u64, u64>::new());
        for (route, &reach) in program.routes.iter().zip(&regions.of_route) {
            let (mut own, mut known) = (RouteInflows::default(), BTreeMap::new());
            let mut add = |name: u64, measure| {
                *known.entry(name).or_insert_with(|| {
                    let nth = routes_seen.entry(name).and_modify(|nth| *nth += 1).or_default();
                    map.all.push(Inflow { id: name.wrapping_add(*nth), regions: reach & regions.keyed, measure });
                    map.all.len() - 1
                })
            };
            for &source in if reach.meets(regions.keyed) { route.sources() } else { &[] } {
                let (is_keyed, behind) = (graph.space(source).is_some(), costs.fingerprint(source));
                let name = |of_keys: bool| xxh3_64(&encode(&(is_keyed.then(|| graph.name(source)), behind, of_keys)));
                let readings = || InflowMeasure::Readings { crowd: crowd(program, source) };
                own.readings.push(is_keyed.then(|| add(name(false), readings())));
                own.keys.push(costs.key_price(source).map(|it| (add(name(true), InflowMeasure::Keys(it)), is_keyed)));
            }
            own.readings.truncate(own.readings.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
            own.keys.truncate(own.keys.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
            own.runs = map.add_runs(program, &route.cells, reach);
            map.of_route.push(own);
        }
        map.of_route.truncate(if map.all.is_empty() { 0 } else { usize::MAX });
        map.steppers = graph.parted_ids().filter_map(|id| Stepper::of(program, id, &costs)).collect();
        map
    }

    /// Reactors share a cell only if they rest on the same users' kinds, so a route tells those apart.
    fn add_runs(&mut self, program: &Program, cells: &[u32], reach: Regions) -> Option<usize> {
        let region = |cell| Regions::one(program.regions().of_cell(cell));
        let own = Vec::from_iter(program.own_cells.iter().copied().filter(|&cell| reach.meets(region(cell))));
        let estimates_ns = Vec::from_iter(own.iter().map(|&cell| program.cells[cell as usize].estimate_ns));
        let measure = InflowMeasure::Runs { wave_ns: *estimates_ns.iter().max()? };
        let (id, regions) = (xxh3_64(&encode(&(cells, estimates_ns))), own.into_iter().map(region).collect());
        self.all.push(Inflow { id, regions, measure });
        Some(self.all.len() - 1)
    }
}

impl Stepper {
    fn of(program: &Program, id: SignalId, costs: &SourceCosts) -> Option<Self> {
        let (graph, regions) = (program.graph(), program.regions());
        let every_us = 1000 * graph.step_ms(id)?;
        let regions = program.cells_of(id).into_iter().map(|cell| Regions::one(regions.of_cell(cell))).collect();
        Some(Self { name: WakeSet::of(graph.name(id)), regions, every_us, step_us: costs.all_keys_ns(id) / 1000 })
    }
}

impl Program {
    pub(crate) fn inflows(&self) -> &InflowMap {
        self.regions().inflows.get_or_init(|| InflowMap::new(self))
    }

    fn inflows_of<'a>(&'a self, entry: &Entry<'a>) -> impl Iterator<Item = (&'a RouteInflows, &'a [u8])> + use<'a> {
        let routes = &self.inflows().of_route;
        let runs = batch::runs(if routes.is_empty() { &[] } else { entry.runs });
        runs.filter_map(|run| Some((routes.get(usize::try_from(run.route).ok()?)?, run.updates)))
    }

    /// Whether its [demand](Self::demand) is worth working out. That of another program's batch may be any.
    pub(crate) fn may_have_demand(&self, epoch: u64, entry: &Entry) -> bool {
        let has_any = |(own, _): (&RouteInflows, _)| own.runs.is_some() || own.readings.len() + own.keys.len() > 0;
        !self.inflows().all.is_empty() && (epoch != self.epoch || self.inflows_of(entry).any(has_any))
    }

    /// The claims that the heads of its runs tell. Says whether those are all.
    #[inline]
    pub(crate) fn claims_at_a_glance(&self, entry: &Entry, mut each: impl FnMut(InflowClaim)) -> bool {
        let mut are_all = true;
        for (own, run) in self.inflows_of(entry) {
            if let Some(inflow) = own.runs {
                each(InflowClaim { inflow, units: 1 + run.len() / BYTES_PER_RUN, ..InflowClaim::default() });
            }
            if !own.readings.is_empty() {
                let (places, manner) = batch::glance(run);
                // Each source that it may have is charged for all of it.
                let inflows = own.readings.iter().take(places.end).skip(places.start).flatten();
                inflows.for_each(|&inflow| each(InflowClaim { inflow, manner, units: run.len(), keys: vec![] }));
            }
            are_all &= own.keys.is_empty();
        }
        are_all
    }

    /// Of a batch that was packed for this program.
    pub(crate) fn demand(&self, entry: &Entry) -> Demand {
        let (mut demand, mut written) = (vec![], vec![]);
        if self.claims_at_a_glance(entry, |claim| demand.push(claim)) {
            return demand;
        }
        for (own, run) in self.inflows_of(entry).filter(|(own, _)| !own.keys.is_empty()) {
            let mut updates = batch::updates(run);
            // Series are not copied.
            let next = || match updates.next_int_readings() {
                Some(readings) => Some((readings.source, readings.run.key, Manner::of_readings(&readings))),
                None => updates.next().map(|update| (update.source, update.key, Manner::of(&update))),
            };
            written.extend(std::iter::from_fn(next).filter_map(|(place, key, manner)| {
                let (inflow, is_keyed) = (*own.keys.get(place.index())?)?;
                Some((inflow, if is_keyed { key } else { 0 }, manner))
            }));
        }
        written.sort_unstable_by_key(|&(inflow, key, _)| (inflow, key));
        demand.extend(written.chunk_by(|one, next| one.0 == next.0).map(|own| {
            let mut keys = Vec::from_iter(own.iter().map(|it| it.1));
            keys.dedup();
            let manner = own.iter().map(|it| it.2).fold(Manner::default(), Manner::with);
            InflowClaim { inflow: own[0].0, manner, units: 0, keys }
        }));
        demand
    }
}
