//! Starts an engine's parts from their saved states, and saves them.
//!
//! A part's state begins with its values and a reactor's ledger, which are all that a mirror needs of it.

use super::circuit::{KeyedReactor, KeyedRole, KeyedSignal};
use super::metering::takes_amounts;
use super::part::{HeldPart, PartBody, Running};
use super::quarantine::Quarantine;
use super::slots::RowTable;
use super::source::SourceRules;
use super::{KeyMap, KeyedCircuit, Ledger, Operators, Site, SourcePart};
use crate::engine::metering::lapsed::{put_lapsed, split_lapsed};
use crate::engine::plain::{Borrowed, Saved, refusal};
use crate::storage::chunk::{scoped, set_chunk_bytes};
use crate::storage::layers::for_checkpoint;
use crate::types::append::append;
use crate::types::time::BY_CLOCKS;
use crate::{Error, Graph, GraphError, Outputs, Part, Result, RuleSet, SignalId, SignalState, Value};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Comes between a reactor's values and its operator's state.
#[derive(Serialize, Deserialize)]
struct OperatorHeader {
    kind_hash: u32,
    wakes: Vec<u64>,
    has_run: bool,
    quarantine: Quarantine,
}

impl KeyedCircuit {
    /// Holds the parts among `owned`, which is rising, and all parts that anything in it uses.
    pub fn start(graph: &Arc<Graph>, owned: &[SignalId], saved: Saved) -> Result<Self, GraphError> {
        let mut circuit = Self::default();
        if !graph.has_keys() {
            return Ok(circuit);
        }
        let used = owned.iter().flat_map(|&id| graph.uses(id)).map(|(id, _)| id);
        let mut sides = BTreeMap::<_, BTreeSet<u32>>::new();
        let is_owned = |part| owned.binary_search(&graph.part_id(part)).is_ok();
        for part in owned.iter().copied().chain(used).filter_map(|id| graph.part(id)) {
            if !part.is_partial || is_owned(part) {
                sides.entry((part.signal, !part.is_partial)).or_default().insert(part.index);
            }
        }
        let readers = readers_by_part(graph);
        for ((id, is_whole), indexes) in sides {
            let part = |index| Part { signal: id, index, is_partial: !is_whole };
            let owned = Vec::from_iter(indexes.iter().copied().filter(|&index| is_owned(part(index))));
            let fail = |error| refusal(graph, id, &error);
            let mut signal = KeyedSignal::new(graph, part(0), owned, &circuit.signals)
                .map_err(|error| GraphError::about(graph.role(id), graph.name(id), error.to_string()))?;
            let is_kept = graph.is_source(id) || graph.gathers(id) || graph.is_users(id) || graph.keeps_series(id);
            let may_defer = !is_kept && !reaches_own_kind(graph, id);
            for index in indexes {
                let is_read_elsewhere = |&reader: &Part| !is_owned(Part { index, ..reader });
                let mut held = signal.start_part(graph, index, saved(graph.part_id(part(index)))).map_err(fail)?;
                held.is_told = graph.is_users(id)
                    || graph.gathers(id)
                    || readers.get(&id).into_iter().flatten().any(is_read_elsewhere);
                // Version 6 tells the amounts also to an engine that reads only the values.
                let takes_them = |reader: &&Part| {
                    graph.rule_set() < RuleSet::Seven
                        || takes_amounts(graph, reader.signal, id)
                        || graph.lapse(reader.signal).is_some()
                };
                held.may_defer =
                    may_defer && !readers.get(&id).into_iter().flatten().filter(takes_them).any(is_read_elsewhere);
                signal.error_count += held.error_count;
                signal.parts[index as usize] = Some(held.into());
            }
            circuit.signals.push(signal);
        }
        Ok(circuit)
    }

    /// Shows the state of each part that is held, rising. A checkpoint must be [prepared](Self::prepare_checkpoint).
    /// With `only_changed`, it may skip those that are [saved](Self::note_saved).
    pub fn save_each(&self, graph: &Graph, only_changed: bool, each: &mut dyn FnMut(SignalId, Borrowed)) {
        let checkpoint = only_changed.then(|| graph.rule_set());
        for_checkpoint(checkpoint, || self.save_where(graph, |_, is_unsaved| is_unsaved || !only_changed, each));
    }

    /// Does what only a checkpoint may, since twins must do it in the same waves.
    pub fn prepare_checkpoint(&mut self, graph: &Graph) {
        self.write_back();
        set_chunk_bytes(graph.kinds().chunk_bytes());
        for part in self.signals.iter_mut().flat_map(|signal| &mut signal.parts).flatten() {
            if let (PartBody::Source(source), true) =
                (&mut part.body, part.is_unsaved && graph.rule_set() >= RuleSet::Seven)
            {
                source.log_open_days();
            }
        }
    }

    /// The test gets each part's id, and whether it has changed since it was saved.
    pub fn save_where(
        &self,
        graph: &Graph,
        is_wanted: impl Fn(SignalId, bool) -> bool,
        each: &mut dyn FnMut(SignalId, Borrowed),
    ) {
        set_chunk_bytes(graph.kinds().chunk_bytes());
        let mut state = Vec::new();
        let is_wanted = |&(id, .., part): &(_, _, _, &HeldPart)| is_wanted(id, part.is_unsaved);
        for (id, signal, index, part) in self.parts(graph).into_iter().filter(is_wanted) {
            state.clear();
            let ((), chunks) = scoped(&[], || signal.save_part(graph, (index, part), &self.tables, &mut state));
            each(id, SignalState { value: &Value::Int(0), state: &state, outputs: part.outputs.clone(), chunks });
        }
    }

    pub fn note_saved(&mut self) {
        self.signals.iter_mut().flat_map(|signal| &mut signal.parts).flatten().for_each(|part| part.is_unsaved = false);
    }

    pub fn outputs_of(&self, Part { signal, index, is_partial }: Part) -> Option<Outputs> {
        let signal = &self.signals[KeyedSignal::place(&self.signals, signal, is_partial)?];
        Some(signal.parts[index as usize].as_ref().filter(|part| part.is_owned)?.outputs.clone())
    }

    /// Of each owned part of a reactor, rising.
    pub fn outputs(&self, graph: &Graph) -> impl Iterator<Item = (SignalId, &Outputs)> {
        let running = self.parts(graph).into_iter().filter(|(.., part)| matches!(part.body, PartBody::Reactor(_)));
        running.map(|(id, .., part)| (id, &part.outputs))
    }

    fn parts(&self, graph: &Graph) -> Vec<(SignalId, &KeyedSignal, u32, &HeldPart)> {
        let mut parts = Vec::new();
        for signal @ &KeyedSignal { id, is_partial, .. } in &self.signals {
            let id = |index| graph.part_id(Part { signal: id, index, is_partial });
            parts.extend(
                (0..).zip(&signal.parts).filter_map(|(index, it)| Some((id(index), signal, index, it.as_deref()?))),
            );
        }
        parts.sort_unstable_by_key(|&(id, ..)| id);
        parts
    }
}

/// The keyed signals that a part reads part by part, and the plain ones. All parts of a side are alike in that.
fn used_by(graph: &Graph, reader: Part) -> (BTreeSet<SignalId>, BTreeSet<SignalId>) {
    let (mut aligned, mut plain) = (BTreeSet::new(), BTreeSet::new());
    for (id, _) in graph.keyed_reads(graph.part_id(reader)).expect("it is a part") {
        match graph.part(id) {
            Some(part) if part.is_partial || graph.space_of_part(part) != graph.space_of_part(reader) => {}
            Some(part) => _ = aligned.insert(part.signal),
            None => _ = plain.insert(id),
        }
    }
    (aligned, plain)
}

/// For each keyed signal, the first part of each side that reads it part by part.
fn readers_by_part(graph: &Graph) -> BTreeMap<SignalId, Vec<Part>> {
    let mut readers = BTreeMap::<_, Vec<_>>::new();
    for reader in graph.part_ids().filter_map(|id| graph.part(id)).filter(|part| part.index == 0) {
        used_by(graph, reader).0.into_iter().for_each(|input| readers.entry(input).or_default().push(reader));
    }
    readers
}

/// Whether a total's amounts reach a user's kind, which may go by their order. That must not depend on the cut.
fn reaches_own_kind(graph: &Graph, total: SignalId) -> bool {
    let (mut unvisited, mut seen) = (vec![total], BTreeSet::new());
    while let Some(id) = unvisited.pop() {
        let takers = graph.readers(id).iter().filter(|&&reader| takes_amounts(graph, reader, id));
        unvisited.extend(takers.filter(|&&reader| seen.insert(reader)));
    }
    seen.into_iter().any(|reader| graph.has_own_kind(reader))
}

impl KeyedSignal {
    fn new(graph: &Arc<Graph>, first: Part, owned: Vec<u32>, before: &[Self]) -> Result<Self> {
        let (Part { signal: id, is_partial, .. }, space) = (first, graph.space_of_part(first).clone());
        let role = if graph.is_source(id) {
            KeyedRole::Source(SourceRules::of(graph, id))
        } else if owned.is_empty() {
            KeyedRole::Mirror
        } else {
            let Operators { own, partial } = graph.setup(id).recipe.maker().operators(Site { graph, id })?;
            let operator = if is_partial { partial } else { own };
            let operator = operator.ok_or_else(|| Error::new(format!("{} cannot run by key", graph.kind(id))))?;
            let (aligned, plain) = used_by(graph, first);
            let aligned = aligned.into_iter().filter_map(|input| Self::place(before, input, false)).collect();
            KeyedRole::Reactor(KeyedReactor {
                operator,
                aligned,
                plain: plain.into_iter().collect(),
                has_new_parts: false,
            })
        };
        let parts = (0..space.parts).map(|_| None).collect();
        Ok(Self {
            id,
            is_partial,
            space,
            parts,
            owned,
            touched: Vec::new(),
            wakes: BTreeSet::new(),
            role,
            error_count: 0,
            slots: Default::default(),
        })
    }

    fn start_part(&mut self, graph: &Graph, index: u32, saved: Option<SignalState>) -> Result<HeldPart> {
        let SignalState { state, outputs, chunks, .. } = saved.unwrap_or(SignalState::of_value(Value::Int(0)));
        let (is_owned, kind_hash) = (self.owned.binary_search(&index).is_ok(), || graph.setup(self.id).kind_hash);
        let restore = || {
            let (values, rest) =
                if state.is_empty() { (KeyMap::default(), &[][..]) } else { postcard::take_from_bytes(&state)? };
            let (kept, rest) = if rest.is_empty() || graph.is_source(self.id) {
                (None, rest)
            } else {
                postcard::take_from_bytes(rest)?
            };
            let ledger = Ledger::start(kept, graph, self.id).filter(|_| !self.is_partial);
            let body = match &mut self.role {
                KeyedRole::Source(source) => {
                    let mut part = if rest.is_empty() { SourcePart::default() } else { postcard::from_bytes(rest)? };
                    part.start(source, &values);
                    if graph.timekeeper() != Some(self.id) {
                        part.outages = Default::default();
                    }
                    self.wakes.extend(part.due_ms().map(|due_ms| (BY_CLOCKS + due_ms, index)));
                    PartBody::Source(part.into())
                }
                KeyedRole::Reactor(reactor) if is_owned => {
                    let running = if rest.is_empty() {
                        Running {
                            state: reactor.operator.create(),
                            wakes: Vec::new(),
                            has_run: false,
                            quarantine: Quarantine::default(),
                            lapsed: Default::default(),
                        }
                    } else {
                        let (lapsed, rest) = split_lapsed(rest)?;
                        let (header, rest) = postcard::take_from_bytes::<OperatorHeader>(rest)?;
                        let other_kind = Some(header.kind_hash).filter(|&saved| saved != kind_hash());
                        let state = reactor.operator.restore(other_kind, rest)?;
                        let is_outdated = reactor.operator.is_outdated(&state) && !header.wakes.contains(&0);
                        let wakes = Vec::from_iter(header.wakes.into_iter().chain(is_outdated.then_some(0)));
                        Running { state, wakes, has_run: header.has_run, quarantine: header.quarantine, lapsed }
                    };
                    reactor.has_new_parts |= !running.has_run;
                    self.wakes.extend(running.wakes.iter().map(|&wake_ms| (wake_ms, index)));
                    PartBody::Reactor(running)
                }
                _ => PartBody::Mirror,
            };
            Result::<_>::Ok((values, ledger, body))
        };
        let (values, ledger, body) = scoped(&chunks, restore).0?;
        Ok(HeldPart {
            ledger,
            ..HeldPart::new(values, body, if is_owned { outputs } else { Outputs::default() }, is_owned)
        })
    }

    fn save_part(&self, graph: &Graph, (index, part): (u32, &HeldPart), tables: &[RowTable], out: &mut Vec<u8>) {
        append(out, self.patched_values(tables, index, part).as_ref().unwrap_or(&part.values)).expect("values encode");
        if !graph.is_source(self.id) {
            append(out, &part.ledger).expect("numbers and values encode");
        }
        match (&self.role, &part.body) {
            (_, PartBody::Source(source)) => append(out, source).expect("numbers and values encode"),
            (KeyedRole::Reactor(reactor), PartBody::Reactor(Running { state, wakes, has_run, quarantine, lapsed })) => {
                put_lapsed(out, lapsed);
                let header = OperatorHeader {
                    kind_hash: graph.setup(self.id).kind_hash,
                    wakes: wakes.clone(),
                    has_run: *has_run,
                    quarantine: quarantine.clone(),
                };
                append(out, &header).expect("a header encodes");
                reactor.operator.save(self.patched_state(tables, index, state).as_ref().unwrap_or(state), out);
            }
            _ => {}
        }
    }
}
