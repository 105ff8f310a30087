//! The states that leave their cells in a change of the graph.
//!
//! A new cell goes on from the state of the old cell that it continues. Whatever else it needs comes in *transfers*, which
//! the old cells' runners make. The leader gets transfers too, from which it starts the new and the migrated signals.

use super::change::Bridge;
use super::plan::CellId;
use super::starts::ReactorStart;
use super::{Program, cell_state};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use wavefront_graph::{
    Engine, Graph, Heft, IdRuns, Judgement, Kept, Recollections, SavedState, SignalId, SignalState, Use, Value,
    WaveTime,
};

const WORK_NS_PER_SIGNAL: u64 = 300;

/// What the old graph's signals and parts keep, as far as an edit depends on that.
pub type Evidence = BTreeMap<SignalId, Kept>;

/// How an author's reactor ended that a change of the graph has removed, replaced or converted. Replays compare with it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parting {
    /// In the old graph.
    pub reactor: SignalId,
    pub value: Value,
    pub outputs_hash: u32,
}

/// Some of the signals that an old cell owns.
#[derive(Clone, Serialize, Deserialize)]
pub struct Transfer {
    pub cell: CellId,
    pub purpose: Purpose,
    whole: IdRuns,
    values: IdRuns,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    /// New cells go on from it.
    Moving,
    /// The leader starts signals from it.
    Starting,
    /// The leader judges the edit by it. It has only what is [`Kept`] of each signal.
    Judging,
    /// The leader raises the rules by it. It has only each signal's [`Recollection`](wavefront_graph::Recollection).
    Recollecting,
    /// The leader weighs the edit by it. It has only each part's [`Heft`] from this time on. From version 7 on.
    Weighing(u64),
}

#[derive(Default)]
pub struct Moves {
    pub transfers: Vec<Transfer>,
    /// For each new cell, the signals that its origin cannot give it, rising, and whether it needs more than the value.
    lacking: Vec<Vec<(SignalId, bool)>>,
}

/// What a new cell starts from, beside its origin.
pub struct Patch {
    pub saved: SavedState,
    /// Those that the leader did not read.
    pub transfers: BTreeSet<usize>,
}

impl Transfer {
    /// Takes it out of its cell's state.
    pub fn fill(&self, graph: &Graph, cell: &SavedState) -> Result<SavedState, String> {
        let (whole, values) = (self.whole.to_vec(), self.values.to_vec());
        let mut states = cell_state::open_some(cell, &[&whole[..], &values].concat())?;
        match self.purpose {
            Purpose::Judging => return Ok(answers(&states, |signal, state| graph.kept(signal, state))),
            Purpose::Recollecting if !graph.rule_set().is_past() => {
                return Ok(answers(&states, |signal, state| graph.former_stays(signal, state)));
            }
            Purpose::Recollecting => return Ok(answers(&states, |signal, state| graph.recollect(signal, state))),
            Purpose::Weighing(from_ms) => return Ok(answers(&states, |_, state| Graph::heft(state, from_ms))),
            Purpose::Moving | Purpose::Starting => {}
        }
        for (_, state) in states.iter_mut().filter(|(signal, _)| values.binary_search(signal).is_ok()) {
            let outputs =
                if self.purpose == Purpose::Starting { std::mem::take(&mut state.outputs) } else { Default::default() };
            *state = SignalState { outputs, ..SignalState::of_value(state.value.clone()) };
        }
        Ok(cell_state::flat(&states, &[]))
    }
}

/// The content of a transfer that only answers a question about each signal.
fn answers<T: Serialize>(states: &[(SignalId, SignalState)], ask: impl Fn(SignalId, &SignalState) -> T) -> SavedState {
    let answers = Vec::from_iter(states.iter().map(|(signal, state)| (*signal, ask(*signal, state))));
    SavedState { root: crate::types::encode(&answers).into(), chunks: vec![] }
}

pub(super) fn is_plain(graph: &Graph, id: SignalId) -> bool {
    id.index() < graph.len() && graph.space(id).is_none()
}

/// Calls `each` for all that the cell holds, with what it does with them. A signal may come several times.
fn each_use(program: &Program, cell: CellId, mut each: impl FnMut(SignalId, Use)) {
    let graph = &program.graph;
    // A copy of a keyed source has all that its owner has, and nothing is held of another cell's partial side.
    let in_effect = |id, used| match graph.part(id) {
        Some(part) if graph.is_source(part.signal) => Some(Use::OWN),
        Some(part) if part.is_partial => None,
        _ => Some(used),
    };
    for signal in program.cells[cell as usize].owned() {
        each(signal, Use::OWN);
        graph
            .uses(signal)
            .filter_map(|(id, used)| Some((id, in_effect(id, used)?)))
            .for_each(|(id, used)| each(id, used));
    }
}

impl Moves {
    pub(super) fn of(bridge: &Bridge) -> Self {
        let (old, new) = (&bridge.old, &bridge.new);
        let mut wanted = BTreeMap::<(CellId, Purpose), BTreeMap<SignalId, bool>>::new();
        let mut order = |signal: SignalId, is_whole: bool, purpose| {
            if let Some(was) =
                bridge.predecessors[signal.index()].filter(|_| purpose == Purpose::Starting || !bridge.starts(signal))
            {
                *wanted.entry((old.cell_of(was), purpose)).or_default().entry(was).or_default() |= is_whole;
            }
        };
        let is_plain = |&id: &SignalId| is_plain(&new.graph, id);
        for &signal in &bridge.started {
            order(signal, true, Purpose::Starting);
            new.graph
                .uses(signal)
                .filter(|(it, _)| is_plain(it))
                .for_each(|(used, _)| order(used, false, Purpose::Starting));
        }
        bridge.doubted.signals(&new.graph).filter(is_plain).for_each(|signal| order(signal, false, Purpose::Starting));
        let mut recalled = vec![BTreeSet::new(); new.cells.len()];
        for (reactor, signal) in new.graph.recalled_after(&old.graph) {
            recalled[new.cell_of(reactor) as usize].insert(signal);
        }
        let (mut had, mut lacking) = (vec![Use::NONE; old.graph.id_count()], vec![]);
        for (cell, recalled) in (0..).zip(recalled) {
            let (origin, mut lacks) = (bridge.origin(cell as usize), BTreeMap::<SignalId, bool>::new());
            let mut held = vec![];
            if let Some(origin) = origin {
                each_use(old, origin, |signal, used| {
                    had[signal.index()] |= used;
                    held.push(signal);
                });
            }
            let mut need = |signal: SignalId, used: Use| {
                let has = bridge.predecessors[signal.index()].is_some_and(|was| had[was.index()].covers(used));
                if !has || bridge.starts(signal) {
                    *lacks.entry(signal).or_default() |=
                        used.covers(Use::FACTS) || new.graph.is_source(signal) || !is_plain(&signal);
                }
            };
            each_use(new, cell, &mut need);
            recalled
                .into_iter()
                .for_each(|signal| need(signal, if new.graph.is_source(signal) { Use::VALUE } else { Use::OWN }));
            held.into_iter().for_each(|signal| had[signal.index()] = Use::NONE);
            lacks.iter().for_each(|(&signal, &is_whole)| order(signal, is_whole, Purpose::Moving));
            lacking.push(lacks.into_iter().collect());
        }
        let asked = bridge.is_edit().then(|| new.graph.asked(&old.graph)).into_iter().flatten();
        let asked = asked.flat_map(|was| old.graph.holders_of(was));
        let recollected = (!bridge.raises_rules()).then(|| old.graph.to_recollect()).into_iter().flatten();
        let recollected = recollected.chain(bridge.relinked.iter().copied());
        let asked = asked.map(|it| (it, Purpose::Judging)).chain(recollected.map(|it| (it, Purpose::Recollecting)));
        let weighed = bridge.is_edit().then(|| new.graph.weighed(&old.graph)).into_iter().flatten();
        let weighed = weighed.flat_map(|was| old.graph.holders_of(was)).map(|it| (it, bridge.weighing()));
        for (was, purpose) in bridge.ended().map(|it| (it, Purpose::Starting)).chain(asked).chain(weighed) {
            wanted.entry((old.cell_of(was), purpose)).or_default().entry(was).or_default();
        }
        for (_, was) in bridge.replaced_prices() {
            wanted.entry((old.cell_of(was), Purpose::Starting)).or_default().insert(was, true);
        }
        let transfer = |((cell, purpose), signals): (_, BTreeMap<SignalId, bool>)| {
            let (whole, values): (Vec<SignalId>, Vec<SignalId>) = signals.keys().partition(|id| signals[id]);
            Transfer { cell, purpose, whole: IdRuns::new(&whole), values: IdRuns::new(&values) }
        };
        Self { transfers: wanted.into_iter().map(transfer).collect(), lacking }
    }
}

impl Bridge {
    fn starts(&self, signal: SignalId) -> bool {
        self.started.binary_search(&signal).is_ok()
    }

    /// As [`Graph::replaced_price`]: each new signal, with the old one.
    fn replaced_prices(&self) -> impl Iterator<Item = (SignalId, SignalId)> {
        self.started.iter().filter_map(|&id| Some((id, self.new.graph.replaced_price(id, &self.old.graph)?)))
    }

    fn is_edit(&self) -> bool {
        self.new.graph.edits() > self.old.graph.edits()
    }

    /// `contents` is as for [`Self::patches`].
    pub fn evidence(&self, contents: &[Option<SavedState>]) -> Result<Evidence, String> {
        self.answers(Purpose::Judging, contents)
    }

    pub fn is_answered_by(&self, evidence: &Evidence) -> bool {
        let asking = self.moves.transfers.iter().filter(|transfer| transfer.purpose == Purpose::Judging);
        asking.flat_map(|transfer| transfer.values.to_vec()).all(|was| evidence.contains_key(&was))
    }

    /// As [`Graph::judge`].
    pub fn judge(&self, kept: &Evidence, time: WaveTime) -> Result<Judgement, String> {
        if !self.is_edit() {
            return Ok(Judgement::default());
        }
        let of_signal =
            |was| self.old.graph.holders_of(was).map(|it| kept[&it].clone()).reduce(Kept::and).unwrap_or_default();
        self.new.graph.judge(&self.old.graph, time, of_signal).map_err(|error| error.to_string())
    }

    fn weighing(&self) -> Purpose {
        Purpose::Weighing(self.new.graph.edited_from_ms().unwrap_or(u64::MAX))
    }

    /// Refuses an edit that no nodes have the memory for. `rooms` has what each has free, if all have told that.
    pub fn weigh(&self, contents: &[Option<SavedState>], rooms: &[u64], runners: usize) -> Result<(), String> {
        /// Even an exhausted node has this much left.
        const LIGHT_BYTES_MAX: u64 = 32 << 20;
        let hefts = self.answers::<Heft>(self.weighing(), contents)?;
        if hefts.is_empty() || rooms.is_empty() {
            return Ok(());
        }
        let (old, graph) = (&self.old.graph, &self.new.graph);
        let heft = |was| old.holders_of(was).map(|it| hefts[&it]).fold(Heft::default(), Heft::and);
        let cells =
            |ids: &mut dyn Iterator<Item = SignalId>| BTreeSet::from_iter(ids.map(|it| self.new.cell_of(it))).len();
        let burdens = graph.weigh(old, heft, |id| cells(&mut graph.parts_of(id, true)) as u64);
        let Some(&(heaviest, _, problem)) = burdens.iter().max_by_key(|(_, bytes, _)| *bytes) else { return Ok(()) };
        let (copies, bytes) = (runners.min(rooms.len()), burdens.iter().fold(0, |sum, it| it.1.saturating_add(sum)));
        let nodes = copies * cells(&mut graph.holders_of(heaviest));
        let mut rooms = rooms.to_vec();
        rooms.sort_unstable();
        let (needed, room) = (bytes.saturating_mul(copies as u64), rooms.iter().rev().take(nodes).sum::<u64>());
        if bytes <= LIGHT_BYTES_MAX || needed <= room {
            return Ok(());
        }
        Err(format!(
            "this edit needs over {} MB of memory, and the nodes that could take it have {} MB free. Add memory, or \
             change it: reactor {:?} {problem}",
            needed >> 20,
            room >> 20,
            graph.name(heaviest)
        ))
    }

    /// With any, the hold was only for these.
    pub fn recollections(&self, contents: &[Option<SavedState>]) -> Result<Recollections, String> {
        if self.old.graph.rule_set().is_past() {
            return self.answers(Purpose::Recollecting, contents);
        }
        let stays = self.answers::<Vec<_>>(Purpose::Recollecting, contents)?;
        Ok(stays.into_iter().map(|(bill, stays)| (bill, stays.into())).collect())
    }

    fn answers<T: DeserializeOwned>(
        &self,
        purpose: Purpose,
        contents: &[Option<SavedState>],
    ) -> Result<BTreeMap<SignalId, T>, String> {
        let mut answers = BTreeMap::new();
        let own = self.moves.transfers.iter().zip(contents).filter(|(transfer, _)| transfer.purpose == purpose);
        for content in own.filter_map(|(_, content)| content.as_ref()) {
            answers.extend(postcard::from_bytes::<Vec<(SignalId, T)>>(&content.root).map_err(|it| it.to_string())?);
        }
        Ok(answers)
    }

    /// The old graph's reactors that run authors' code and whose outputs do not go on, rising.
    fn ended(&self) -> impl Iterator<Item = SignalId> {
        let graph = &self.old.graph;
        let ends = |was: &SignalId| self.heirs[was.index()].is_none_or(|heir| self.converts(heir).is_some());
        let is_users = move |&was: &SignalId| graph.runs_own_code(graph.visible(was));
        graph.units().filter(|&was| !graph.is_source(graph.visible(was))).filter(ends).filter(is_users)
    }

    /// `contents` is as for [`Self::patches`].
    pub fn parting(&self, contents: &[Option<SavedState>]) -> Result<Vec<Parting>, String> {
        let (ended, mut parting) = (Vec::from_iter(self.ended()), vec![]);
        for (transfer, content) in
            self.moves.transfers.iter().zip(contents).filter(|(it, _)| it.purpose == Purpose::Starting)
        {
            let own = Vec::from_iter(ended.iter().copied().filter(|&was| self.old.cell_of(was) == transfer.cell));
            let Some(content) = content.as_ref().filter(|_| !own.is_empty()) else { continue };
            for (reactor, SignalState { value, outputs, .. }) in cell_state::open_some(content, &own)? {
                parting.push(Parting { reactor, value, outputs_hash: outputs.hash });
            }
        }
        parting.sort_unstable_by_key(|it| it.reactor);
        Ok(parting)
    }

    /// Gives each new cell's patch. `contents` has each transfer for starting, and any of the others.
    pub fn patches(&self, contents: &[Option<SavedState>], work_ns: &mut u64) -> Result<Vec<Patch>, String> {
        let (mut known, mut for_starting, mut unread) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let (replaced, mut records) = (BTreeMap::from_iter(self.replaced_prices().map(|(id, was)| (was, id))), vec![]);
        for (number, (transfer, content)) in self.moves.transfers.iter().zip(contents).enumerate() {
            let Some(content) = content else {
                unread.insert(transfer.cell, number);
                continue;
            };
            let taken = match transfer.purpose {
                Purpose::Moving => &mut known,
                Purpose::Starting => &mut for_starting,
                Purpose::Judging | Purpose::Recollecting | Purpose::Weighing(_) => continue,
            };
            let states = cell_state::open(content)?.states;
            for (id, state) in states.iter().filter_map(|(was, state)| Some((*replaced.get(was)?, state))) {
                records.push((id, self.new.graph.carry_record(id, state).map_err(|error| error.to_string())?));
            }
            taken.extend(states.into_iter().filter_map(|(was, state)| Some((self.heirs[was.index()]?, state))));
        }
        *work_ns += WORK_NS_PER_SIGNAL * (known.len() + for_starting.len() + self.started.len()) as u64;
        let engine = self.start(for_starting, records)?;
        known.extend(engine.save().into_iter().filter(|&(signal, _)| self.starts(signal)));

        let patch = |(cell, lacks): (CellId, &Vec<(SignalId, bool)>)| {
            let (graph, mut states, mut transfers) = (&self.new.graph, vec![], BTreeSet::new());
            for &(signal, is_whole) in lacks {
                let donor = self.predecessors[signal.index()].and_then(|was| unread.get(&self.old.cell_of(was)));
                match (known.get(&signal), donor) {
                    (Some(state), _) if is_whole => states.push((signal, state.clone())),
                    (Some(state), _) => states.push((signal, SignalState::of_value(state.value.clone()))),
                    (None, Some(&number)) => _ = transfers.insert(number),
                    (None, None) if self.predecessors[signal.index()].is_none() && graph.part(signal).is_some() => {}
                    (None, None) => {
                        return Err(format!("no cell has the state of {}", graph.name(graph.visible(signal))));
                    }
                }
            }
            // Sinks must hear of a converted value, as of a new signal.
            let is_fresh = |id: &SignalId| self.predecessors[id.index()].is_none() || self.converts(*id).is_some();
            let fresh = lacks.iter().map(|&(id, _)| id).filter(is_fresh).filter(|&id| self.new.cell_of(id) == cell);
            let shown =
                fresh.filter(|&id| graph.part(id).is_none_or(|part| !part.is_partial)).map(|id| graph.visible(id));
            let fresh = Vec::from_iter(BTreeSet::from_iter(shown));
            let added = fresh.iter().filter(|&&id| self.predecessors[id.index()].is_none() && is_plain(graph, id));
            let starts = added.filter_map(|&id| ReactorStart::of(&engine, id)).collect();
            Ok(Patch { saved: cell_state::patch(&states, &fresh, starts), transfers })
        };
        (0..).zip(&self.moves.lacking).map(patch).collect()
    }

    /// The signal that it was, if its values are converted to another type.
    fn converts(&self, signal: SignalId) -> Option<SignalId> {
        let was = self.predecessors[signal.index()].filter(|_| self.starts(signal));
        was.filter(|&was| self.new.graph.converts(signal, &self.old.graph, was))
    }

    /// An engine with the first states of the new and the migrated signals.
    fn start(
        &self,
        mut given: BTreeMap<SignalId, SignalState>,
        records: Vec<(SignalId, SignalState)>,
    ) -> Result<Engine, String> {
        let graph = &self.new.graph;
        for (&signal, state) in &mut given {
            if let Some(was) = self.converts(signal) {
                let carried = graph.carry_state(signal, &self.old.graph, was, state.clone());
                *state = carried.map_err(|error| error.to_string())?;
            }
        }
        self.doubted.check(graph, &given).map_err(|error| error.to_string())?;
        given.extend(records);
        let mut saved = |signal| given.get(&signal).cloned();
        Engine::new(graph.clone(), &self.started, &mut saved).map_err(|error| error.to_string())
    }
}
