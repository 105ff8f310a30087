//! The tables that follow from a graph and its cut. Whoever makes a program works them out once, and folds all that
//! have an entry for each signal.

use super::plan::{CellId, Cut, CutReach};
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use wavefront_graph::{Folded, Graph, IdRuns, SignalId};
use xxhash_rust::xxh3::xxh3_64;

/// How many signals' entries are folded together.
const PAGE_LEN: usize = 1 << 14;

/// Stands for the route of a keyed source. Its place is then that of its first part among all parts.
const BY_PART: u32 = u32::MAX;

/// Where each signal is.
#[derive(Serialize, Deserialize)]
pub(super) struct SignalIndex {
    pub graph_id: u64,
    /// A hash of the cut.
    pub cut_id: u64,
    /// By signal, and then by part id.
    homes: Vec<Folded<Vec<CellId>, Vec<CellId>>>,
    /// By source. If some are keyed, one more page has their parts.
    routings: Vec<Folded<Vec<RouteStretch>, Vec<Routing>>>,
}

/// One cell's part of the graph.
#[derive(Serialize, Deserialize)]
pub(crate) struct Part {
    pub reactors: u32,
    /// What a wave may cost, before it is measured.
    pub estimate_ns: u64,
    /// Both in rising order.
    pub upstream: Vec<CellId>,
    pub downstream: Vec<CellId>,
    pub contents: Folded<LayoutContents>,
}

/// What only a cell's runners need.
#[derive(Serialize, Deserialize)]
pub(crate) struct LayoutContents {
    pub owned: IdRuns,
    /// Those that end here.
    pub routes: Vec<u32>,
    /// For each owned reactor or part of one, the other cells that read it.
    pub readers: Vec<Vec<CellId>>,
}

/// All sources that are read by the same cells. Of a keyed one, that may be only some parts.
#[derive(Serialize, Deserialize)]
pub(crate) struct SourceRoute {
    pub cells: Vec<CellId>,
    sources: Folded<IdRuns, Vec<SignalId>>,
}

pub(super) struct Routing {
    pub route: u32,
    pub place: u32,
    pub name_hash: u64,
}

/// Consecutive sources on one route, or consecutive parts of one source.
#[derive(Serialize, Deserialize)]
struct RouteStretch {
    route: u32,
    first_place: u32,
    len: u32,
}

#[derive(Clone, Default)]
struct LayoutDraft {
    owned: Vec<SignalId>,
    routes: Vec<u32>,
    reactors: u32,
    readers: Vec<Vec<CellId>>,
    upstream: BTreeSet<CellId>,
    downstream: BTreeSet<CellId>,
}

pub(super) fn lay_out(graph: &Graph, cut: &Cut) -> (Vec<Part>, Vec<SourceRoute>, SignalIndex) {
    let (mut drafts, reach) = (vec![LayoutDraft::default(); cut.cells as usize], CutReach::new(graph, cut));
    for (signal, home) in graph.units().map(|id| (id, cut.cell_of[id.index()])) {
        let before = drafts[home as usize].owned.last().map(|&id| graph.visible(id));
        drafts[home as usize].owned.push(signal);
        if !graph.is_source(graph.visible(signal)) {
            drafts[home as usize].reactors += u32::from(before != Some(graph.visible(signal)));
            let mut readers = reach.cells(signal);
            readers.retain(|&cell| cell != home);
            readers.iter().for_each(|&cell| _ = drafts[cell as usize].upstream.insert(home));
            drafts[home as usize].downstream.extend(&readers);
            drafts[home as usize].readers.push(readers);
        }
    }
    let (routes, stretches) = find_routes(graph, cut, &reach);
    for (route, index) in routes.iter().zip(0..) {
        route.cells.iter().for_each(|&cell| drafts[cell as usize].routes.push(index));
    }
    let index = SignalIndex {
        graph_id: super::graph_id(graph),
        cut_id: xxh3_64(&crate::types::encode(cut)),
        homes: cut.cell_of.chunks(PAGE_LEN).map(|page| Folded::new(&page.to_vec())).collect(),
        routings: stretches.iter().map(Folded::new).collect(),
    };
    (drafts.into_iter().zip(crate::program::plan::estimate_ns(graph, cut)).map(Part::of).collect(), routes, index)
}

/// Those that run a user's kind, if only as a price. If the graph has any, this opens most of it.
pub(super) fn own_cells(graph: &Graph, cells: &[Part]) -> Vec<CellId> {
    let has_any = graph.runs_any_own_code();
    let has_own = |part: &Part| has_any && part.owned().into_iter().any(|id| graph.runs_own_code(graph.visible(id)));
    (0..).zip(cells).filter(|(_, part)| has_own(part)).map(|(cell, _)| cell).collect()
}

impl SignalIndex {
    /// See [`Graph::open_like`].
    pub fn open_like(&self, graph: &Graph, old: &Self) {
        let pages = old.routings.iter().take(graph.source_count().div_ceil(PAGE_LEN)).enumerate();
        let opened = pages.filter(|(_, it)| it.opened().is_some());
        opened.for_each(|(page, _)| _ = self.routing(graph, SignalId((page * PAGE_LEN) as u32), 0));
    }

    pub fn home(&self, signal: SignalId) -> CellId {
        self.homes[signal.index() / PAGE_LEN].open(|homes| homes)[signal.index() % PAGE_LEN]
    }

    #[inline(always)]
    pub fn routing(&self, graph: &Graph, source: SignalId, key: u64) -> &Routing {
        let page = source.index() / PAGE_LEN;
        let own =
            &self.routings[page].open(|stretches| unfold_routings(graph, page, &stretches))[source.index() % PAGE_LEN];
        if own.route == BY_PART { self.routing_of_part(graph, source, key, own) } else { own }
    }

    /// Kept apart, so that the cache misses of a batch's plain sources overlap.
    #[inline(never)]
    fn routing_of_part(&self, graph: &Graph, source: SignalId, key: u64, own: &Routing) -> &Routing {
        let parts =
            self.routings.last().expect("a source has a page").open(|stretches| unfold_parts(graph, &stretches));
        &parts[(own.place + graph.space(source).expect("it is keyed").part_of(key)) as usize]
    }
}

impl Part {
    fn of(
        (LayoutDraft { owned, routes, reactors, readers, upstream, downstream }, estimate_ns): (LayoutDraft, u64),
    ) -> Self {
        Self {
            reactors,
            estimate_ns,
            upstream: upstream.into_iter().collect(),
            downstream: downstream.into_iter().collect(),
            contents: Folded::new(&LayoutContents { owned: IdRuns::new(&owned), routes, readers }),
        }
    }

    /// Rising.
    pub fn owned(&self) -> Vec<SignalId> {
        self.contents.read().owned.to_vec()
    }
}

impl SourceRoute {
    /// By their place.
    pub fn sources(&self) -> &[SignalId] {
        self.sources.open(|sources| sources.to_vec())
    }
}

/// Also gives the stretches of each page of sources.
fn find_routes(graph: &Graph, cut: &Cut, reach: &CutReach) -> (Vec<SourceRoute>, Vec<Vec<RouteStretch>>) {
    let mut routes = IndexMap::<Vec<CellId>, Vec<SignalId>, FxBuildHasher>::default();
    let sources: Vec<SignalId> = graph.ids().take(graph.source_count()).collect();
    let likeness =
        |source: SignalId| (graph.class(source), cut.cell_of[source.index()], graph.parts_of(source, false).next());
    let stretches_of = |page: &[SignalId]| {
        let mut stretches = Vec::<RouteStretch>::new();
        for alike in page.chunk_by(|&one, &next| likeness(one) == likeness(next)) {
            if let Some(first) = graph.parts_of(alike[0], false).next() {
                stretches.push(RouteStretch { route: BY_PART, first_place: first.0 - graph.len() as u32, len: 1 });
                continue;
            }
            let entry = routes.entry(reach.cells(alike[0]));
            let (route, members, len) = (entry.index() as u32, entry.or_default(), alike.len() as u32);
            match stretches.last_mut() {
                Some(last) if last.route == route => last.len += len,
                _ => stretches.push(RouteStretch { route, first_place: members.len() as u32, len }),
            }
            members.extend(alike);
        }
        stretches
    };
    let mut stretches = Vec::from_iter(sources.chunks(PAGE_LEN).map(stretches_of));
    let mut of_parts = Vec::new();
    for source in graph.parted_ids().take_while(|&id| graph.is_source(id)) {
        let reached = Vec::from_iter(graph.parts_of(source, false).map(|part| reach.cells(part)));
        for alike in reached.chunk_by(Vec::eq) {
            let entry = routes.entry(alike[0].clone());
            let (route, members) = (entry.index() as u32, entry.or_default());
            members.extend((members.last() != Some(&source)).then_some(source));
            of_parts.push(RouteStretch { route, first_place: members.len() as u32 - 1, len: alike.len() as u32 });
        }
    }
    stretches.extend(graph.has_keys().then_some(of_parts));
    let route = |(cells, sources): (_, Vec<_>)| SourceRoute { cells, sources: Folded::new(&IdRuns::new(&sources)) };
    (routes.into_iter().map(route).collect(), stretches)
}

fn unfold_routings(graph: &Graph, page: usize, stretches: &[RouteStretch]) -> Vec<Routing> {
    let mut places = stretches.iter().flat_map(|it| (0..it.len).map(move |step| (it.route, it.first_place + step)));
    let sources = page * PAGE_LEN..graph.source_count().min((page + 1) * PAGE_LEN);
    let mut routings = Vec::with_capacity(sources.len());
    graph.each_name_in(sources, |_, name| {
        let (route, place) = places.next().expect("every source has a route");
        routings.push(Routing { route, place, name_hash: xxh3_64(name.as_bytes()) });
    });
    routings
}

fn unfold_parts(graph: &Graph, stretches: &[RouteStretch]) -> Vec<Routing> {
    let places = stretches.iter().flat_map(|it| std::iter::repeat_n((it.route, it.first_place), it.len as usize));
    let name_hash = |part| xxh3_64(graph.name(graph.visible(part)).as_bytes());
    places
        .zip(graph.part_ids())
        .map(|((route, place), part)| Routing { route, place, name_hash: name_hash(part) })
        .collect()
}
