//! Lays out an engine for a part of a graph, and starts each signal from its saved state or from scratch.

use super::source::Restored;
use super::{Alarm, Marks, OldAmends, OldEngine, OldInlet, OldOwned, OldSource, SignalState, on_reactor};
use crate::engine::author::reactor::Moment;
use crate::engine::live::{Board, Live, Role, Tallied};
use crate::engine::runner::Runner;
use crate::model::graph::partition::{Classes, Partition};
use crate::model::graph::tables::Lists;
use crate::model::kinds::Port;
use crate::past::board::OldBoard;
use crate::past::formula::{Leaf, OldFormula};
use crate::past::graph::uses::Wants;
use crate::past::graph::{Wirings, has_lookalike, shows_other_inputs};
use crate::past::history::Recalled;
use crate::storage::chunk::{scoped, set_chunk_bytes};
use crate::{Change, Graph, GraphError, Result, RuleSet, SignalId, Value};
use indexmap::IndexSet;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub(super) use crate::engine::plain::Saved;
use crate::engine::plain::{evaluate_unsaved_imports, refusal};

impl OldEngine {
    /// Holds the `owned` signals, every source that they read, and the values of the other reactors that they read.
    ///
    /// Without a saved state, a source starts from `initial` and a reactor
    /// is evaluated once with no updates. States may come from an older graph: a reactor whose inputs or params differ
    /// keeps its state and runs in the next wave. A state of another kind is migrated or refused.
    pub fn new(graph: Arc<Graph>, owned: &[SignalId], saved: Saved) -> Result<Self, GraphError> {
        set_chunk_bytes(graph.kinds().chunk_bytes());
        let mut engine = Self::lay_out(graph.clone(), owned);
        engine.watch_former_prices();
        let mut states: Vec<_> = engine.ids.iter().map(|&id| saved(id)).collect();
        engine.recall_earlier(&states, saved)?;
        engine.take_redefinitions(&mut states);
        let priced = engine.board.past.formulas.values().flat_map(OldFormula::sources);
        let held = priced.filter_map(|(id, _)| Some((id, states[engine.ids.get_index_of(&id)?].clone())));
        let mut behind_formulas: BTreeMap<_, _> = held.collect();
        let metered = engine.metered_states(&states);
        evaluate_unsaved_imports(&graph, &Vec::from_iter(engine.ids.iter().copied()), owned, &mut states, saved)?;
        let (mut wirings, mut unwritten) = (Wirings::new(&graph), Vec::new());
        for (slot, state) in states.into_iter().enumerate() {
            let id = engine.ids[slot];
            let is_owned = owned.binary_search(&id).is_ok();
            if state.is_none() && is_owned && !graph.is_source(id) {
                engine.offer_taken_over(id, &metered);
            }
            let started = match state {
                _ if engine.graph.is_source(id) => engine.start_source(slot, state, &mut unwritten),
                Some(import) if !is_owned => Ok(import.value),
                _ => on_reactor(&graph, id, || engine.start_reactor(slot, state, &mut wirings)),
            };
            let value = started.map_err(|error| refusal(&engine.graph, id, &error))?;
            engine.board.past.recent.clear();
            engine.set(slot, value);
            engine.board.signals[slot].end_wave();
        }
        engine.board.past.earlier.clear();
        engine.board.past.recalled.clear();
        engine
            .complete_histories(&unwritten, &mut |id| behind_formulas.entry(id).or_insert_with(|| saved(id)).clone())?;
        engine.offer_recent(metered);
        engine.mark_all_unsaved();
        Ok(engine)
    }

    /// Tells reactors that stay what the sources remember that are new to their formulas.
    fn complete_histories(&mut self, unwritten: &[SignalId], saved: Saved) -> Result<(), GraphError> {
        for owned in self.reactors.iter_mut().filter(|owned| owned.wake_edge + 1 < owned.end_edge) {
            let formula = self.board.past.formulas.get(&self.edge_slots[owned.wake_edge as usize + 1]);
            let Some(formula) = formula else { continue };
            let Some((history, is_outdated)) = owned.runner.history() else { continue };
            let was_by_waves = is_outdated && history.is_by_waves();
            for (id, leaf) in formula.sources() {
                let lacks = is_outdated && history.lacks(leaf);
                let has_missed = || self.graph.rule_set() > RuleSet::Two && history.has_missed(leaf);
                if lacks || (has_missed() && saved(id).is_some_and(|saved| !saved.state.is_empty())) {
                    let recalled = recall(&mut self.board.past.recalled, &self.graph, id, saved)?;
                    if lacks { history.recall(leaf, recalled) } else { history.catch_up(formula, leaf, recalled) }
                }
            }
            let is_unwritten = |id: &SignalId| unwritten.binary_search(id).is_ok();
            if was_by_waves && self.graph.only_meters(owned.id).is_some_and(|meters| meters.iter().all(is_unwritten)) {
                owned.runner.note_no_amounts();
            }
        }
        self.board.past.recalled.clear();
        // Where an author's kind keeps its histories is not known, so they help themselves in the first wave.
        let is_authors = |id| self.graph.rule_set() > RuleSet::Two && self.graph.setup(id).kind.codec.is_authors();
        for owned in self.reactors.iter().filter(|owned| owned.runner.is_outdated() && is_authors(owned.id)) {
            let inputs = self.edge_slots[owned.wake_edge as usize + 1..owned.end_edge as usize].iter();
            for (id, _) in inputs.filter_map(|slot| self.board.past.formulas.get(slot)).flat_map(OldFormula::sources) {
                recall(&mut self.board.past.recalled, &self.graph, id, saved)?;
            }
        }
        Ok(())
    }

    /// Fills in all but the reactors and the values.
    fn lay_out(graph: Arc<Graph>, owned: &[SignalId]) -> Self {
        let mut ids: IndexSet<_, _> = owned.iter().copied().collect();
        owned.iter().for_each(|&id| ids.extend(graph.inputs(id).iter().copied().chain(graph.tenured(id))));
        ids.extend(owned.iter().flat_map(|&id| graph.former_prices(id)));
        ids.sort_unstable();
        ids.shrink_to_fit();
        let slot_of = |id: SignalId| ids.get_index_of(&id).expect("all that is owned or read is held");
        let (owned_sources, owned_reactors) = owned.split_at(owned.partition_point(|&id| graph.is_source(id)));
        let mut sources: Vec<_> =
            ids.iter().take_while(|&&id| graph.is_source(id)).map(|_| OldSource::default()).collect();
        let is_tallied = |&(input, port): &(SignalId, &Port)| port.is_tally() && graph.is_source(input);

        let mut partition = Partition::with_capacity(sources.len());
        sources.iter().for_each(|_| partition.push(0));
        for (&id, place) in owned_reactors.iter().zip(0..) {
            graph.ported(id).filter(is_tallied).for_each(|(input, _)| partition.label(slot_of(input), place));
        }
        let Classes { class_of, roots, labels } = partition.finish();
        let listed = |tally| labels.get(tally).iter().map(move |&place| (place as usize, tally as u32));
        let tallies_of = Lists::grouped(owned_reactors.len(), (0..roots.len()).flat_map(listed), 0);
        let inlet = |&class: &u32| {
            let tally = if labels.get(class as usize).is_empty() { u32::MAX } else { class };
            OldInlet { tally, is_owned: false, is_watched: false, is_logged: false, has_readings: false }
        };
        let mut inlets: Vec<_> = class_of.iter().map(inlet).collect();
        for &id in owned_sources {
            let slot = slot_of(id);
            sources[slot] = OldSource::new(graph.source_setup(id));
            (inlets[slot].is_owned, inlets[slot].is_watched) = (true, true);
        }

        let (mut edge_slots, mut edge_reactors, mut reactors) = (Vec::new(), Vec::new(), Vec::new());
        let mut edge_wants = Vec::new();
        let (mut formulas, mut wirings) = (BTreeMap::new(), Wirings::new(&graph));
        let mut followed = BTreeMap::new();
        for (place, &id) in owned_reactors.iter().enumerate() {
            if let Some(input) = graph.followed_by(id) {
                followed.entry(slot_of(input) as u32).or_insert_with(|| graph.followed(input));
            }
            let (wake_edge, passing) = (edge_slots.len() as u32, graph.passing(id));
            let mut tallies = tallies_of.get(place).iter().map(|tally| ids.len() as u32 + tally);
            edge_slots.push(u32::MAX);
            for (input, port) in graph.ported(id) {
                // A list has no more tallies than sources, so they take the places of the first.
                if is_tallied(&(input, port)) {
                    edge_slots.extend(tallies.next());
                    continue;
                }
                let slot = slot_of(input);
                edge_wants.resize(edge_slots.len(), Wants::default());
                edge_wants.push(graph.wants(id, input, port));
                edge_slots.push(slot as u32);
                if port.reads_past && !formulas.contains_key(&(slot as u32)) {
                    formulas.extend(OldFormula::of(&graph, input).map(|formula| (slot as u32, formula)));
                }
                let Some(inlet) = inlets.get_mut(slot) else { continue };
                inlet.is_watched = true;
                inlet.is_logged |= port.reads_each_update || port.reads_past || passing.sources;
                if !sources[slot].is_read() && graph.read_value(id, input, port) {
                    sources[slot] = OldSource::new(graph.source_setup(input));
                }
            }
            edge_reactors.resize(edge_slots.len(), place as u32);
            let runner = Runner::new(graph.setup(id), wirings.of(id));
            let (slot, end_edge) = (slot_of(id) as u32, edge_slots.len() as u32);
            let alarm = Alarm::of(&graph, id);
            let outputs = Default::default();
            reactors.push(OldOwned { runner, id, slot, wake_edge, end_edge, errors: 0, outputs, alarm, passing });
        }
        let amends = OldAmends::new(&graph, &reactors, slot_of);
        for slot in amends.relayed() {
            (inlets[slot as usize].is_watched, inlets[slot as usize].is_logged) = (true, true);
        }
        let edges = edge_slots.iter().zip(0..).filter(|(slot, _)| **slot != u32::MAX);
        let signals: Vec<_> = ids.iter().map(|&id| Live::new(Value::Int(0), Role::of(&graph, id))).collect();
        let incrementing =
            (0..).zip(&signals).filter(|(_, it)| it.role == Role::Increments).map(|(slot, _)| slot).collect();
        let (tallies, amounts) = (vec![Tallied::default(); roots.len()], vec![Vec::new(); roots.len()]);
        Self {
            readers: Lists::grouped(ids.len() + roots.len(), edges.map(|(&slot, edge)| (slot as usize, edge)), 0),
            board: Board {
                signals,
                tallies,
                amounts,
                past: OldBoard { formulas, followed, tuner: Some(graph.tuner()), ..OldBoard::default() },
                room: graph.room(),
                needs_former: Some(crate::past::trial::needs),
                dated_room: if reactors.is_empty() { 0 } else { graph.dated_room() },
                rule_set: graph.rule_set(),
                ..Board::default()
            },
            written: Marks::new(sources.len()),
            retuned: Vec::new(),
            marked: Marks::new(edge_slots.len()),
            unsaved: Marks::new(ids.len()),
            wakes: BTreeSet::new(),
            source_changes: vec![0; sources.len()],
            dates: Default::default(),
            memories: Vec::new(),
            held: BTreeSet::new(),
            amends,
            redefined: Default::default(),
            former_prices: Default::default(),
            incrementing,
            wave: 0,
            time: Default::default(),
            stamp: 1,
            last_old_wave_ms: None,
            provenance: Default::default(),
            passed_on: Vec::new(),
            passed: Vec::new(),
            tallied: Vec::new(),
            touched: Vec::new(),
            changed_edges: Vec::new(),
            graph,
            ids,
            inlets,
            sources,
            reactors,
            edge_slots,
            edge_reactors,
            edge_wants,
        }
    }

    /// Adds it to `unwritten` if its state tells that it has never had an update.
    fn start_source(
        &mut self,
        slot: usize,
        saved: Option<SignalState>,
        unwritten: &mut Vec<SignalId>,
    ) -> Result<Value> {
        let Some(saved) = saved else { return Ok(self.source_value(slot)) };
        let (setup, is_read) = (self.graph.source_setup(self.ids[slot]), self.sources[slot].is_read());
        // The value alone is enough for an engine that only starts the source's readers, and runs no wave.
        if saved.state.is_empty() {
            return Ok(if is_read { saved.value } else { self.source_value(slot) });
        }
        let Restored { source, dates, memory, last_old_wave_ms, is_unwritten } =
            scoped(&saved.chunks, || OldSource::restore(setup, is_read, &saved.value, &saved.state)).0?;
        (self.sources[slot], self.last_old_wave_ms) = (source, self.last_old_wave_ms.max(last_old_wave_ms));
        dates.into_iter().for_each(|dates| *self.dates.of(slot) = dates);
        unwritten.extend(is_unwritten.then_some(self.ids[slot]));
        if let Some(memory) = memory {
            self.held.extend(memory.due_ms().map(|due_ms| (due_ms, slot as u32)));
            self.inlets[slot].has_readings = memory.has_readings();
            self.remembered(slot as u32).memory = memory;
        }
        if !is_read {
            return Ok(self.source_value(slot));
        }
        self.source_changes[slot] = saved.outputs.last_change;
        // They differ when `initial` was changed, which then shows in the next wave.
        if self.source_value(slot) != saved.value {
            self.retuned.push(slot as u32);
        }
        Ok(saved.value)
    }

    fn start_reactor(&mut self, slot: usize, saved: Option<SignalState>, wirings: &mut Wirings) -> Result<Value> {
        let place = self.reactors.partition_point(|owned| (owned.slot as usize) < slot);
        let Some(saved) = saved else {
            let wake_edge = self.reactors[place].wake_edge;
            self.evaluate(place, Moment::START);
            let slots = self.graph.read_over_time(self.ids[slot]).filter_map(|input| self.ids.get_index_of(&input));
            if slots.filter_map(|input| self.board.past.earlier.get(&(input as u32))).any(|it| it.awaits_a_wave()) {
                self.reactors[place].runner.outdate();
                self.marked.insert(wake_edge);
            }
            return Ok(self.board.signals[slot].value.clone());
        };
        let reactor = &mut self.reactors[place];
        reactor.runner.restore(self.graph.setup(self.ids[slot]), &saved.state, &saved.chunks)?;
        // Rule set two may have missed a rewiring. A run without news mends that, and only an author's kind can tell.
        let (id, is_authors) = (reactor.id, self.graph.setup(reactor.id).kind.codec.is_authors());
        let graph = &self.graph;
        let slots = &self.edge_slots[reactor.wake_edge as usize + 1..reactor.end_edge as usize];
        let values = slots.iter().map(|&slot| &self.board.signals[slot as usize].value);
        let must_run =
            || !is_authors || has_lookalike(graph, id) || shows_other_inputs(graph, id, values, &saved.value);
        reactor.runner.accept_wiring(|| wirings.under(RuleSet::Two, id), must_run);
        reactor.outputs = saved.outputs;
        self.wakes.extend(reactor.runner.wake_ms().map(|wake_ms| (wake_ms, place as u32)));
        if reactor.runner.is_stale(&saved.value) {
            self.marked.insert(reactor.wake_edge);
        }
        Ok(saved.value)
    }
}

/// All that a source remembers. It is read only if it is not among those that are `known`.
pub(super) fn recall<'a>(
    known: &'a mut BTreeMap<u64, Recalled>,
    graph: &Graph,
    id: SignalId,
    saved: Saved,
) -> Result<&'a Recalled, GraphError> {
    let leaf = Leaf::new(graph.name(id), graph.source_setup(id));
    Ok(match known.entry(leaf.name_hash) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => entry.insert(remembered(graph, id, &leaf, saved(id))?),
    })
}

fn remembered(graph: &Graph, id: SignalId, leaf: &Leaf, saved: Option<SignalState>) -> Result<Recalled, GraphError> {
    let Some(SignalState { value, state, chunks, .. }) = saved else { return Ok(Recalled::default()) };
    let Restored { mut source, mut dates, memory, last_old_wave_ms, .. } =
        scoped(&chunks, || OldSource::restore(graph.source_setup(id), true, &value, &state))
            .0
            .map_err(|error| refusal(graph, id, &error))?;
    // A restore takes a state of format 1 before any wave has dropped its dates, for which it has no readings.
    if last_old_wave_ms == Some(0) && graph.rule_set() > RuleSet::Two {
        dates = None;
        source.forget_high_dates();
    }
    let mut undated = source.recall(dates.unwrap_or_default());
    let standing = BTreeSet::from_iter(undated.iter().map(|change| change.key));
    undated.extend(memory.iter().flat_map(|it| it.recall_outdone()).filter(|change| !standing.contains(&change.key)));
    // From the first undated update to a key's last there may have been others, so readings do not tell its value.
    let first = source.first_undated(dates.unwrap_or_default());
    let gaps = undated.iter().filter(|_| graph.rule_set() > RuleSet::Two).map(|change| (change.key, change.final_ms));
    let gaps = BTreeMap::from_iter(gaps);
    let is_outside = |it: &Change<Value>| {
        it.at_ms >= gaps.get(&it.key).copied() || it.at_ms <= first.map(crate::past::series::time_of)
    };
    // They still tell what their key has forgotten.
    let told = |it: Change<Value>| match is_outside(&it) {
        true => Some(it),
        false => (it.final_ms > 0).then_some(Change { new: None, ..it }),
    };
    let changes = memory.iter().flat_map(|memory| memory.recall()).filter_map(told).chain(undated);
    Ok(Recalled::new(leaf, changes, first, graph.dated_room()))
}
