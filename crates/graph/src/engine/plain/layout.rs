//! Numbers the slots, tallies and edges of an engine.

use super::circuit::{Circuit, Duties, Hears, Inlet, Owned};
use super::facts::Holdings;
use super::ids::Ids;
use super::taps::{Feeding, Supply, Tap, TapForm, is_wired_plainly, taps_of};
use super::{Alarm, Marks};
use crate::engine::live::{Board, Live, Role, Tallied};
use crate::engine::runner::Runner;
use crate::model::graph::partition::{Classes, Partition};
use crate::model::graph::tables::Lists;
use crate::model::kinds::Port;
use crate::{Feed, Graph, SignalId, Sort, Tracking, Use, Value, Wire};
use rustc_hash::FxHashMap;
use std::ops::Range;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

const NONE: u32 = u32::MAX;

pub(crate) struct Edge {
    /// `None` for a wake edge.
    pub signal: Option<SignalId>,
    pub hears: Hears,
    /// Whether the signal's updates and new values mark it.
    is_reading: bool,
    pub feeding: u32,
    /// Its source is counted in a tally, which may take its place.
    pub is_tallied: bool,
    pub needs_each_update: bool,
}

/// Those of one reactor by itself, and without tallies.
pub(crate) struct Edges {
    /// Those of its inputs, and then the hidden ones.
    pub edges: Vec<Edge>,
    pub input_count: usize,
    pub feedings: Vec<Feeding>,
    pub passes_on: bool,
}

impl Edges {
    pub fn of(graph: &Graph, id: SignalId) -> Self {
        let mut feedings = Vec::new();
        let mut wirer = Wirer::new(graph, id, &mut feedings);
        let mut edges = Vec::from_iter(graph.ported(id).map(|(input, port)| wirer.input_edge(input, port)));
        let (input_count, hidden) = (edges.len(), wirer.hidden_edges(&mut edges));
        edges.extend(hidden);
        Self { edges, input_count, passes_on: wirer.duties.passes_on, feedings }
    }
}

impl Edge {
    fn without_news(signal: SignalId) -> Self {
        let (signal, hears) = (Some(signal), Hears::default());
        Self { signal, hears, is_reading: false, feeding: NONE, is_tallied: false, needs_each_update: false }
    }
}

/// Finds the edges of one reactor.
struct Wirer<'a> {
    graph: &'a Graph,
    id: SignalId,
    sort: Sort,
    is_users: bool,
    tracking: Option<Tracking>,
    duties: Duties,
    /// `None` if each present input counts once, for all times.
    wires: Option<Vec<Wire>>,
    /// With `wires`: how often each input is listed, until its first edge has taken all its wires.
    listed: FxHashMap<SignalId, u32>,
    feedings: &'a mut Vec<Feeding>,
}

impl<'a> Wirer<'a> {
    fn new(graph: &'a Graph, id: SignalId, feedings: &'a mut Vec<Feeding>) -> Self {
        let (setup, is_users) = (graph.setup(id), graph.is_users(id));
        let (traits, passes_on) = (setup.kind.traits, passes_on(graph, id));
        let relays = traits.sort == Sort::Relaying && passes_on;
        let (counts, marks) = (traits.sort == Sort::Counting, !is_users && graph.wants_marks(id));
        let duties = Duties { counts, relays, passes_on, marks, ..Duties::default() };
        let is_idle = traits.sort == Sort::Relaying && !relays;
        let is_plain = is_idle || is_wired_plainly(graph, id);
        let (wires, mut listed) = ((!is_plain).then(|| graph.dated().wires(id)), FxHashMap::default());
        graph.inputs(id).iter().take_while(|_| !is_plain).for_each(|&input| *listed.entry(input).or_default() += 1);
        let sort = if is_idle { Sort::Level } else { traits.sort };
        Self { graph, id, sort, is_users, tracking: setup.recipe.tracking(), duties, wires, listed, feedings }
    }

    fn input_edge(&mut self, input: SignalId, port: &Port) -> Edge {
        let feeding = match self.wires {
            _ if port.reads_past => NONE,
            None => self.feeding(input, port, 1),
            Some(_) => self.listed.remove(&input).map_or(NONE, |listed| self.feeding(input, port, listed)),
        };
        let (is_source, form) = (self.graph.is_source(input), self.feedings.get(feeding as usize).map(|it| it.form));
        let amounts = !is_source
            && (form.is_some_and(|form| form != TapForm::Nothing)
                || self.graph.has_increments(input)
                || (self.is_users && (port.reads_each_update || self.duties.passes_on)));
        let is_tallied = port.is_tally() && is_source && self.tracking.is_none();
        let marks = !is_source && !self.is_users;
        Edge {
            signal: Some(input),
            hears: Hears { value: is_source && self.graph.reads_value(self.id, input, port), amounts, marks },
            is_reading: true,
            feeding,
            is_tallied,
            needs_each_update: port.reads_each_update || port.reads_past || (form.is_some() && !is_tallied),
        }
    }

    /// For what its inputs' edges do not carry: former inputs, and the amends of what a user's kind reads by a tally.
    fn hidden_edges(&mut self, inputs: &mut [Edge]) -> Vec<Edge> {
        let (graph, mut fed) = (self.graph, Vec::new());
        for edge in inputs.iter_mut().filter(|edge| self.is_users && edge.is_tallied && edge.feeding != NONE) {
            fed.extend(edge.signal.map(|input| (input, std::mem::replace(&mut edge.feeding, NONE))));
        }
        if let Some(wires) = &self.wires {
            let mut former = FxHashMap::from_iter(wires.iter().map(|wire| (wire.input, wire.port)));
            graph.ported(self.id).filter(|(_, port)| !port.reads_past).for_each(|(input, _)| _ = former.remove(&input));
            for (input, port) in former {
                fed.push((input, self.feeding(input, &graph.setup(self.id).kind.ports[usize::from(port)], 0)));
            }
        }
        fed.retain(|&(_, feeding)| feeding != NONE);
        fed.sort_unstable();
        let now_ms = graph.settlement().map_or(0, |settlement| settlement.time_ms);
        let is_ahead = |bound_ms: u64| now_ms < bound_ms && bound_ms < u64::MAX;
        let edge = |(signal, feeding): (SignalId, u32)| {
            // An undated sample may end a span of earlier times, or take one back.
            let turns = |tap: &Tap| {
                matches!(tap.supply, Supply::Track(_)) || is_ahead(tap.undated.start) || is_ahead(tap.undated.end)
            };
            let fed = self.feedings.get(feeding as usize);
            let has_turns = fed.is_none_or(|it| it.taps.iter().any(turns));
            // A reactor may become unknown.
            let is_reading = has_turns || !graph.is_source(signal);
            let marks = fed.is_some_and(|it| it.is_fragile) && graph.wants_dated_marks(signal);
            let hears = Hears { value: false, amounts: true, marks };
            Edge { signal: Some(signal), hears, is_reading, feeding, is_tallied: false, needs_each_update: is_reading }
        };
        let watched = self.watched().into_iter().map(|signal| (signal, NONE));
        let mut edges = Vec::from_iter(fed.into_iter().chain(watched).map(edge));
        edges
            .extend(graph.spoiling_times(self.id).into_iter().map(|(source, times)| self.spoiling_edge(source, times)));
        edges
    }

    /// For a source behind a former level. It carries only that a reading has come.
    fn spoiling_edge(&mut self, source: SignalId, dated: Range<u64>) -> Edge {
        let tap = Tap { supply: Supply::Own, dated, undated: 0..0, factor: None, via: 0 };
        let feeding = self.number(Feeding { taps: vec![tap], form: TapForm::Nothing, is_fragile: true });
        let hears = Hears { marks: true, ..Hears::default() };
        Edge { hears, feeding, needs_each_update: true, ..Edge::without_news(source) }
    }

    /// The signals behind its inputs whose every change it must see.
    fn watched(&self) -> Vec<SignalId> {
        let mut watched = Vec::new();
        if self.tracking == Some(Tracking::Newest) {
            let behind = self.graph.leaves(self.id).into_iter().filter(|(input, leaf)| input != leaf);
            watched.extend(behind.map(|(_, leaf)| leaf));
        }
        if self.graph.read_over_time(self.id).next().is_some() {
            let is_behind = |&id: &SignalId| self.graph.is_price_source(id) || self.graph.is_price_by_waves(id);
            let is_input = |id: &SignalId| self.graph.read_over_time(self.id).any(|price| price == *id);
            watched.extend(self.graph.held(self.id).into_iter().filter(|id| is_behind(id) && !is_input(id)));
        }
        if self.graph.setup(self.id).kind.traits.names_inputs {
            let sources = self.graph.named_sources(self.id).map(|(source, _)| source);
            watched.extend(std::collections::BTreeSet::from_iter(
                sources.filter(|it| !self.graph.inputs(self.id).contains(it)),
            ));
        }
        watched
    }

    fn feeding(&mut self, input: SignalId, port: &Port, listed: u32) -> u32 {
        let Self { graph, id, sort, .. } = *self;
        if sort == Sort::Level && (!self.is_users || self.wires.is_none()) {
            return NONE;
        }
        let taps = match &self.wires {
            Some(wires) => taps_of(graph, id, wires, input),
            None => vec![Tap::timeless(graph, id, input, self.tracking)],
        };
        let is_level = graph.feed(id, input) == Feed::Values || (sort == Sort::Following && !graph.is_total(input));
        let form = match sort {
            Sort::Level if is_level || (taps.len() == listed as usize && taps.iter().all(Tap::is_timeless)) => {
                return NONE;
            }
            Sort::Level if taps.is_empty() => return NONE,
            Sort::Level => TapForm::Amends { listed },
            Sort::Following if is_level && graph.setup(id).kind.traits.names_inputs => return NONE,
            Sort::Following if is_level => TapForm::Nothing,
            _ if port.is_tally() && taps.iter().all(|tap| !matches!(tap.supply, Supply::Track(_))) => TapForm::Tallied,
            _ => TapForm::Pieces,
        };
        self.number(Feeding { taps, form, is_fragile: is_level && matches!(sort, Sort::Adding | Sort::Following) })
    }

    fn number(&mut self, feeding: Feeding) -> u32 {
        // Neighbours are mostly wired alike, and only those that are can share a tally.
        let recent = self.feedings.iter().enumerate().rev().take(4).find(|(_, known)| **known == feeding);
        recent.map(|(place, _)| place).unwrap_or_else(|| {
            self.feedings.push(feeding);
            self.feedings.len() - 1
        }) as u32
    }
}

impl Graph {
    /// Whether it is a reactor of a user's kind.
    pub(crate) fn is_users(&self, id: SignalId) -> bool {
        !self.is_source(id) && self.setup(id).kind.codec.is_authors()
    }
}

/// Whether a reactor tells of its amounts.
fn passes_on(graph: &Graph, id: SignalId) -> bool {
    graph.wants_pieces(id) || graph.has_increments(id) || graph.has_own_amounts(id) || graph.keeps_numerator(id)
}

/// A hash of a reactor's kind, params and inputs, and of `more`. It means the same in another graph, and so tells who must run in it.
pub(crate) fn wiring_hash(graph: &Graph, reactor: SignalId, more: impl IntoIterator<Item = u64>) -> u32 {
    // Nothing goes into a seed, where a short text could cancel it.
    let join = |hash: u64, word: u64| xxh3_64(&(u128::from(hash) << 64 | u128::from(word)).to_le_bytes());
    let setup = graph.setup(reactor);
    let own = join(graph.shape(reactor) ^ u64::from(setup.zone_updates) << 32, xxh3_64(setup.params.as_bytes()));
    let inputs = graph.inputs(reactor).iter();
    let inputs = inputs.flat_map(|&input| [xxh3_64(graph.name(input).as_bytes()), graph.shape(input)]);
    inputs.chain(more).fold(own, join) as u32
}

/// The edges of all reactors, before tallies have taken the places of their sources.
#[derive(Default)]
struct LayoutDraft {
    feedings: Vec<Feeding>,
    /// By reactor, in whatever order they are added.
    reactors: Vec<Option<Drafted>>,
    /// By label, a reactor's place and the feeding by which it reads the sources that have the label.
    labels: Vec<(usize, u32)>,
}

struct Drafted {
    duties: Duties,
    /// Those of its inputs that are in no tally, each with how many that are come before it.
    inputs: Vec<(usize, Edge)>,
    hidden: Vec<Edge>,
}

impl LayoutDraft {
    fn add(&mut self, graph: &Graph, (place, id): (usize, SignalId), ids: &Ids, partition: &mut Partition) {
        let mut wirer = Wirer::new(graph, id, &mut self.feedings);
        if graph.gathered_space(id).is_some() {
            let inputs = graph.inputs(id).iter().map(|&input| (0, Edge::without_news(input))).collect();
            let duties = Duties { relays: false, ..wirer.duties };
            return self.reactors[place] = Some(Drafted { duties, inputs, hidden: Vec::new() });
        }
        let mut edges = Vec::from_iter(graph.ported(id).map(|(input, port)| wirer.input_edge(input, port)));
        let hidden = wirer.hidden_edges(&mut edges);
        let (mut inputs, mut tallied) = (Vec::new(), Vec::new());
        let is_fed = edges.iter().any(|edge| edge.feeding != NONE);
        let duties = Duties { gathers: is_fed || !hidden.is_empty(), ..wirer.duties };
        for edge in edges {
            match edge.signal.filter(|_| edge.is_tallied) {
                // A further listing, whose wires are with the first.
                Some(_) if edge.feeding == NONE && wirer.sort != Sort::Level => {}
                Some(source) => tallied.push((edge.feeding, source)),
                None => inputs.push((tallied.len(), edge)),
            }
        }
        tallied.sort_by_key(|&(feeding, _)| feeding);
        for alike in tallied.chunk_by(|one, next| one.0 == next.0) {
            alike.iter().for_each(|&(_, source)| partition.label(slot_of(ids, source), self.labels.len() as u32));
            self.labels.push((place, alike[0].0));
        }
        self.reactors[place] = Some(Drafted { duties, inputs, hidden });
    }
}

fn slot_of(ids: &Ids, id: SignalId) -> usize {
    ids.place(id).expect("all that is owned or used is held")
}

/// An engine without its states and values. Most of it can be made before the graph's latest edit has its dates.
pub(crate) struct Layout {
    circuit: Circuit,
    /// What is done with each slot.
    uses: Vec<Use>,
    /// Until the circuit has its edges.
    unwired: Option<(LayoutDraft, Partition)>,
}

impl Layout {
    /// `owned` is rising.
    pub fn new(graph: &Arc<Graph>, owned: &[SignalId]) -> Self {
        let mut listed = Vec::with_capacity(2 * owned.len());
        let (plain, parts) = owned.split_at(owned.partition_point(|id| id.index() < graph.len()));
        // A plain reactor that gathers over keys lists its inputs, though only its partial side reads them.
        let gathered = plain.iter().filter(|&&id| graph.gathered_space(id).is_some()).flat_map(|&id| graph.inputs(id));
        let used = owned.iter().flat_map(|&id| graph.uses(id)).chain(gathered.map(|&id| (id, Use::NONE)));
        owned.iter().map(|&id| (id, Use::OWN)).chain(used).for_each(|(id, used)| {
            let (id, is_plain) = graph.part(id).map_or((id, graph.space(id).is_none()), |part| (part.signal, false));
            listed.push((id, if is_plain { used } else { Use::NONE }));
        });
        let ids = Ids::from_iter(listed.iter().map(|&(id, _)| id));
        let mut uses = vec![Use::NONE; ids.len()];
        listed.into_iter().for_each(|(id, used)| uses[slot_of(&ids, id)] |= used);
        let source_count = ids.partition_point(|&id| graph.is_source(id));
        let is_reactor = |&id: &SignalId| !graph.is_source(id) && graph.space(id).is_none();
        let inlet = |used: &Use| Inlet {
            tally: NONE,
            is_owned: used.covers(Use::OWN),
            is_watched: used.covers(Use::VALUE),
            is_logged: false,
            has_facts: false,
            is_keyed: false,
        };
        let mut inlets = Vec::from_iter(uses[..source_count].iter().map(inlet));
        let read_by_parts = parts.iter().flat_map(|&id| graph.uses(id)).filter_map(|(id, _)| ids.place(id));
        let keyed = (0..source_count).filter(|&slot| graph.has_keys() && graph.space(ids[slot]).is_some());
        for slot in read_by_parts.filter(|&slot| slot < source_count).chain(keyed) {
            let is_keyed = graph.space(ids[slot]).is_some();
            inlets[slot] = Inlet { is_watched: true, is_logged: true, is_keyed, ..inlets[slot] };
        }

        let mut circuit = Circuit::without_edges(Holdings::new(graph.clone(), ids), inlets);
        circuit.held.sources.reserve(source_count);
        plain.iter().copied().filter(is_reactor).for_each(|id| circuit.add_reactor(id));
        let draft = LayoutDraft { reactors: circuit.reactors.iter().map(|_| None).collect(), ..LayoutDraft::default() };
        let mut partition = Partition::with_capacity(source_count);
        (0..source_count).for_each(|_| partition.push(0));
        let mut layout = Self { circuit, uses, unwired: Some((draft, partition)) };
        layout.wire(|id| !graph.has_dates(id));
        layout
    }

    pub(super) fn finish(mut self) -> (Circuit, Vec<Use>) {
        self.wire(|_| true);
        (self.circuit, self.uses)
    }

    /// Drafts the edges of these reactors. Once all are drafted, it numbers them.
    fn wire(&mut self, is_known: impl Fn(SignalId) -> bool) {
        let (circuit, Some((mut draft, mut partition))) = (&mut self.circuit, self.unwired.take()) else { return };
        for (place, &Owned { id, .. }) in circuit.reactors.iter().enumerate() {
            if draft.reactors[place].is_none() && is_known(id) {
                draft.add(circuit.graph(), (place, id), &circuit.held.ids, &mut partition);
            }
        }
        match draft.reactors.iter().all(Option::is_some) {
            true => circuit.wire(draft, partition.finish()),
            false => self.unwired = Some((draft, partition)),
        }
    }
}

impl Circuit {
    fn add_reactor(&mut self, id: SignalId) {
        let graph = &self.held.graph;
        self.reactors.push(Owned {
            runner: Runner::new(graph.setup(id), wiring_hash(graph, id, None)),
            id,
            slot: slot_of(&self.held.ids, id) as u32,
            wake_edge: NONE,
            hidden_edge: NONE,
            end_edge: NONE,
            errors: 0,
            outputs: Default::default(),
            alarm: Alarm::of(graph, id),
            duties: Duties::default(),
        });
    }

    fn wire(&mut self, draft: LayoutDraft, Classes { class_of, roots, labels }: Classes) {
        let listed = |tally| {
            let readers = labels.get(tally).iter().map(|&label| draft.labels[label as usize]);
            readers.map(move |(place, feeding)| (place, (tally as u32, feeding)))
        };
        let tallies_of = Lists::grouped(self.reactors.len(), (0..roots.len()).flat_map(listed), (0, 0));
        for (inlet, class) in self.inlets.iter_mut().zip(class_of) {
            inlet.tally = if labels.get(class as usize).is_empty() { NONE } else { class };
        }
        self.board.tallies = vec![Tallied::default(); roots.len()];
        self.board.amounts = vec![Vec::new(); roots.len()];
        (self.dated_parts, self.feedings) = (vec![Default::default(); roots.len()], draft.feedings);
        let mut reading = Vec::new();
        for (place, drafted) in draft.reactors.into_iter().flatten().enumerate() {
            self.add_edges(place, drafted, tallies_of.get(place), &mut reading);
        }
        self.link(&reading);
    }

    fn add_edges(&mut self, place: usize, drafted: Drafted, tallies: &[(u32, u32)], reading: &mut Vec<u32>) {
        let wake_edge = self.add_edge(NONE, Hears::default(), NONE);
        // A list has no more tallies than sources, so they take the places of the first.
        let mut placed = 0;
        for (tallied, edge) in drafted.inputs.into_iter().map(|(at, edge)| (at, Some(edge))).chain([(usize::MAX, None)])
        {
            let end = tallied.min(tallies.len());
            for &(tally, feeding) in &tallies[std::mem::replace(&mut placed, end)..end] {
                reading.push(self.add_edge(self.held.ids.len() as u32 + tally, Hears::default(), feeding));
            }
            reading.extend(edge.and_then(|edge| self.add_signal_edge(&edge)));
        }
        let hidden_edge = self.edge_slots.len() as u32;
        reading.extend(drafted.hidden.iter().filter_map(|edge| self.add_signal_edge(edge)));
        self.edge_reactors.resize(self.edge_slots.len(), place as u32);
        let reactor = &mut self.reactors[place];
        (reactor.wake_edge, reactor.hidden_edge) = (wake_edge, hidden_edge);
        (reactor.end_edge, reactor.duties) = (self.edge_slots.len() as u32, drafted.duties);
    }

    /// Gives its number if it [is reading](Edge::is_reading).
    fn add_signal_edge(&mut self, edge: &Edge) -> Option<u32> {
        let slot = slot_of(&self.held.ids, edge.signal?);
        if let Some(inlet) = self.inlets.get_mut(slot).filter(|_| edge.needs_each_update) {
            (inlet.is_watched, inlet.is_logged) = (true, true);
        }
        Some(self.add_edge(slot as u32, edge.hears, edge.feeding)).filter(|_| edge.is_reading)
    }

    fn add_edge(&mut self, slot: u32, hears: Hears, feeding: u32) -> u32 {
        self.edge_slots.push(slot);
        self.edge_hears.push(hears);
        self.edge_feedings.push(feeding);
        self.edge_slots.len() as u32 - 1
    }

    fn link(&mut self, reading: &[u32]) {
        let (slots, edges) = (self.held.ids.len() + self.dated_parts.len(), self.edge_slots.len());
        let entry = |edge: u32| (self.edge_slots[edge as usize] as usize, edge);
        let following = (0..).zip(&self.edge_hears).filter(|(_, hears)| hears.amounts || hears.marks);
        self.readers = Lists::grouped(slots, reading.iter().copied().map(entry), 0);
        self.followers = Lists::grouped(self.held.ids.len(), following.map(|(edge, _)| entry(edge)), 0);
        self.marked = Marks::new(edges);
    }

    fn without_edges(held: Holdings, inlets: Vec<Inlet>) -> Self {
        let graph = &held.graph;
        Self {
            board: Board {
                signals: held.ids.iter().map(|&id| Live::new(Value::Int(0), Role::in_graph(graph, id))).collect(),
                room: graph.room(),
                checks_outputs: true,
                rule_set: graph.rule_set(),
                ..Board::default()
            },
            keyed: Default::default(),
            bare: Vec::new(),
            source_changes: vec![0; inlets.len()],
            reactors: Vec::new(),
            readers: Lists::new(),
            followers: Lists::new(),
            edge_slots: Vec::new(),
            edge_reactors: Vec::new(),
            edge_hears: Vec::new(),
            edge_feedings: Vec::new(),
            feedings: Vec::new(),
            wakes: Default::default(),
            sender: Default::default(),
            passed_on: Vec::new(),
            amended: Default::default(),
            unsaved: Marks::new(held.ids.len()),
            written: Marks::new(inlets.len()),
            retuned: Vec::new(),
            failures: Vec::new(),
            tallied: Vec::new(),
            dated_parts: Vec::new(),
            marked: Marks::new(0),
            touched: Vec::new(),
            changed_edges: Vec::new(),
            changes: Vec::new(),
            held,
            inlets,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GraphSpec, Kinds};
    use serde_json::json;

    /// A wave visits each tally once for each of its readers.
    #[test]
    fn sources_that_are_read_alike_share_one_tally() {
        let meters = Vec::from_iter((0..40).map(|number| format!("meter/{number}")));
        let priced = [&["price".to_owned()], &meters[..]].concat();
        let spec = json!({
            "sources": Vec::from_iter(priced.iter().map(|name| json!({"name": name, "initial": 1}))),
            "reactors": [
                {"name": "total", "kind": "total", "inputs": meters},
                {"name": "count", "kind": "count", "inputs": meters},
                {"name": "window", "kind": "window", "inputs": meters, "params": {"ms": 1000}},
                {"name": "bill", "kind": "bill", "inputs": priced},
            ],
        });
        let graph =
            Arc::new(Graph::new(&GraphSpec::from_json(&spec.to_string()).unwrap(), &Kinds::standard()).unwrap());
        let (circuit, _) = Layout::new(&graph, &Vec::from_iter(graph.ids())).finish();
        let tallies = std::collections::BTreeSet::from_iter(circuit.inlets[1..].iter().map(|inlet| inlet.tally));
        assert!(tallies.len() == 1 && !tallies.contains(&NONE), "{tallies:?}");
    }
}
